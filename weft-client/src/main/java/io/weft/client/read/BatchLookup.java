package io.weft.client.read;

import io.weft.protocol.index.Entries;
import io.weft.protocol.net.Loop;
import java.util.function.Consumer;

/** Asks the index which positions one batch has, without fetching it. It runs on a node's loop. */
public final class BatchLookup {
    private final EntryFollower entries;
    private final Loop.Timer timeout;
    private final Consumer<Positions> onFound;
    private final Positions asked;
    private boolean ended;

    /** From {@code first} to just below {@code end}. */
    public record Positions(long first, long end) {}

    private BatchLookup(ReadContext context, long position, long timeoutNs, Consumer<Positions> onFound) {
        this.onFound = onFound;
        this.asked = new Positions(position, position + 1);
        this.timeout = context.loop().schedule(timeoutNs, this::end);
        this.entries = new EntryFollower(
                context,
                position,
                position + 1,
                null,
                Entries.BYTES,
                () -> context.loop().execute(this::end),
                left -> {});
    }

    /** Gives those of the batch that holds a position. If the index does not tell in time, it gives that position alone. */
    public static void start(ReadContext context, long position, long timeoutNs, Consumer<Positions> onFound) {
        new BatchLookup(context, position, timeoutNs, onFound);
    }

    private void end() {
        if (!ended) {
            ended = true;
            timeout.cancel();
            entries.disconnect();
            onFound.accept(entries.hasEntries() ? entries.queued() : asked);
        }
    }
}
