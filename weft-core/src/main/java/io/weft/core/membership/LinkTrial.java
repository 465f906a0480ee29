package io.weft.core.membership;

import io.weft.core.context.Cluster;
import io.weft.core.membership.PeerMessages.AskProcess;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One test of whether this node's link to a suspect is broken while both of them are sound. The suspect must echo a full-sized frame. Voters echo
 * one too, but only after the suspect has answered them. The link is broken if the suspect takes far longer than enough of those.
 *
 * <p>So a suspect that is dead, paused or overloaded holds up the voters' echoes as well, and so does any fault of this node's own.
 */
final class LinkTrial {
    /** More than a jumbo packet holds. */
    private static final int FRAME_BYTES = 10_000;

    private static final int SLOWER_TIMES = 4;
    private static final int FIRST_RELEASE = 5;

    /** Answered once the member at the address {@code via} has answered a small call, or at once if that is empty. */
    @Tag(0x6B1D42E7)
    record Echo(String via, byte[] padding) implements Request<Echoed> {}

    record Echoed(byte[] padding) {}

    private final Loop loop;
    private final long timeoutNs;
    private final long beganNs;
    private final List<String> vouchers = new ArrayList<>();
    private boolean passed;

    private LinkTrial(Loop loop, String suspect, long timeoutNs) {
        this.loop = loop;
        this.timeoutNs = timeoutNs;
        this.beganNs = loop.nowNs();
        echo(suspect, "", deadlineNs(vouchingNs()), () -> passed = true);
    }

    /** The suspect's part alone, which ends most suspicions and troubles no voter. */
    static void screen(Loop loop, String suspect, long timeoutNs, Consumer<Boolean> onPassed) {
        LinkTrial trial = new LinkTrial(loop, suspect, timeoutNs);
        loop.schedule(timeoutNs, () -> onPassed.accept(trial.passed));
    }

    /** {@code onDone} gets the voters that reach both ends if the link is broken, and otherwise none. */
    static void run(
            Loop loop, String suspect, List<String> voters, int needed, long timeoutNs, Consumer<List<String>> onDone) {
        new LinkTrial(loop, suspect, timeoutNs).compare(suspect, voters, needed, onDone);
    }

    static void answer(Cluster cluster, Echo echo, Reply<Echoed> reply) {
        Echoed echoed = new Echoed(echo.padding);
        if (echo.via.isEmpty()) {
            reply.send(echoed);
        } else if (cluster.view().upAt(echo.via) == null) {
            reply.fail(Failure.Code.NOT_FOUND, "no member is up at that address");
        } else {
            OneCall.send(
                    cluster.loop(),
                    new Endpoint(echo.via, Service.PEER),
                    new AskProcess(),
                    Times.CALL_NS,
                    process -> reply.send(echoed),
                    failure -> reply.fail(Failure.Code.UNAVAILABLE, "that member does not answer this voter either"));
        }
    }

    private void compare(String suspect, List<String> voters, int needed, Consumer<List<String>> onDone) {
        for (String voter : voters) {
            echo(voter, suspect, vouchingNs(), () -> {
                long tookNs = loop.nowNs() - beganNs;
                if (tookNs < vouchingNs() && vouchers.add(voter) && vouchers.size() == needed) {
                    loop.schedule(deadlineNs(tookNs) - tookNs, () -> onDone.accept(passed ? List.of() : vouchers));
                }
            });
        }
        loop.schedule(vouchingNs(), () -> {
            if (vouchers.size() < needed) {
                onDone.accept(List.of());
            }
        });
    }

    private long vouchingNs() {
        return SLOWER_TIMES * timeoutNs;
    }

    private long deadlineNs(long votersNs) {
        return timeoutNs + SLOWER_TIMES * votersNs;
    }

    /** An older release would drop the connection at an echo, so a question that it knows goes first, and is all that it is asked. */
    private void echo(String address, String via, long patienceNs, Runnable onEchoed) {
        Session session = Session.connect(loop, new Endpoint(address, Service.PEER), new Routes());
        Consumer<Boolean> end = echoed -> {
            session.close();
            if (echoed) {
                onEchoed.run();
            }
        };
        session.call(
                new AskProcess(),
                patienceNs,
                process -> {
                    if (session.connection().peerRelease() < FIRST_RELEASE) {
                        end.accept(via.isEmpty());
                    } else {
                        Echo echo = new Echo(via, new byte[FRAME_BYTES]);
                        session.call(echo, patienceNs, echoed -> end.accept(true), failure -> end.accept(false));
                    }
                },
                failure -> end.accept(false));
    }
}
