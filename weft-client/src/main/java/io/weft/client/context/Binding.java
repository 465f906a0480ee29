package io.weft.client.context;

import io.weft.protocol.net.History;
import io.weft.protocol.net.Silences;
import io.weft.protocol.wire.Failure;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The one history that all of a client's connections keep to: the one that it was told to expect, or else the first
 * that it met. Any thread may use it.
 */
public final class Binding {
    private final AtomicReference<History> history;
    private final CompletableFuture<Failure> ended = new CompletableFuture<>();
    private final Silences silences = new Silences();
    private volatile boolean metANode;
    private volatile boolean keepsToPrimary;

    /** {@link History#NONE} leaves it to the process, as within a node, which stops if its log is replaced. */
    public Binding(History expected) {
        this.history = new AtomicReference<>(expected);
    }

    public History history() {
        return Objects.requireNonNull(history.get());
    }

    /** Returns whether a node's history may be this client's, and learns from it what was left open. */
    public boolean meet(History met) {
        History own = history.updateAndGet(known -> {
            boolean open = known.equals(History.FIRST_MET);
            return open && met.isKnown() && !known.excludes(met) ? met : known;
        });
        metANode = true;
        return !own.excludes(met);
    }

    /** From now on the client goes wherever the log is ordered. */
    void keepToPrimary() {
        keepsToPrimary = true;
    }

    boolean keepsToPrimary() {
        return keepsToPrimary;
    }

    /** What those connections have shown of the servers. */
    Silences silences() {
        return silences;
    }

    boolean hasMetANode() {
        return metANode;
    }

    /** Completes once the client has given its history up for gone. */
    CompletableFuture<Failure> ended() {
        return ended;
    }
}
