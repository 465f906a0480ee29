package io.weft.core.standby;

import io.weft.client.context.Binding;
import io.weft.client.context.ClientContext;
import io.weft.core.host.Steps;
import io.weft.core.root.Leadership;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.PartnerLoop;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader's connection to the other cluster of its pair. */
final class PartnerLink {
    private final Pair pair;
    private final Loop loop;
    private final List<String> configured;
    private @Nullable ClientContext partner;

    /**
     * It is closed when the leadership ends.
     *
     * @param configured are tried besides the addresses that the pair knows. They may be those of an earlier partner
     */
    PartnerLink(Pair pair, Leadership leadership, List<String> configured) {
        this.pair = pair;
        this.loop = leadership.loop();
        this.configured = configured;
        leadership.onEnd(this::disconnect);
    }

    /** After a failure the next question goes to any address, since one of them may now be another cluster's. */
    <R> CompletableFuture<R> ask(Request<R> request) {
        if (partner == null) {
            List<String> seeds = new ArrayList<>(addresses());
            Collections.rotate(seeds, loop.random().nextInt(seeds.size()));
            partner = new ClientContext(new PartnerLoop(loop), seeds, new Binding(History.NONE));
        }
        CompletableFuture<R> reply = new CompletableFuture<>();
        partner.ask(request, Times.LONG_CALL_NS, Times.RELAYED_CALL_NS, reply::complete, failure -> {
            disconnect();
            Steps.failing(reply).accept(failure);
        });
        return reply;
    }

    /** Asks at every address at once, and gives the answers that come within a moment, by address. */
    <R> CompletableFuture<Map<String, R>> askEach(Request<R> request) {
        CompletableFuture<Map<String, R>> answers = new CompletableFuture<>();
        OneCall.sendToAll(
                new PartnerLoop(loop), addresses(), Service.FRONT, request, Times.RELAYED_CALL_NS, answers::complete);
        return answers;
    }

    private List<String> addresses() {
        return Stream.concat(pair.counterpart().addresses().stream(), configured.stream())
                .distinct()
                .toList();
    }

    void disconnect() {
        ClientContext open = partner;
        partner = null;
        if (open != null) {
            open.close();
        }
    }
}
