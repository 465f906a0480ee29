package io.weft.core.lag;

import io.netty.buffer.ByteBuf;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.Upgrade;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.Arrays;

/**
 * The index cannot count below the log's start. So before a trim passes a group's commit, the number of messages before that
 * commit is noted here, and the group's loss stays known. Each note is a fact about the log, so a late or repeated one does no harm.
 */
public final class CommitCounts implements RootPart {
    /** Beyond this the oldest are forgotten, and their losses are given as bounds. */
    private static final int MAX_NOTES = 1 << 14;

    private final RootState root;
    private final Long2LongLinkedOpenHashMap counts = new Long2LongLinkedOpenHashMap();

    /** Each count is under a {@link Bookmark#key}. */
    @Sized
    record Notes(long[] keys, long[] counts) {}

    @Tag(0x1D7C58E2)
    record NoteCounts(Notes notes) implements Request<Done>, Upgrade.Format4 {}

    @Tag(0x72A9306B)
    record AskCounts(long[] keys) implements Request<Noted> {}

    /** With the log's bounds. A count that was never noted is -1. */
    record Noted(long start, long end, long[] counts) {}

    public CommitCounts(RootState root) {
        this.root = root;
        counts.defaultReturnValue(-1);
    }

    @Override
    public String name() {
        return "commit-counts";
    }

    @Override
    public void register(Requests requests) {
        requests.command(NoteCounts.class, command -> add(command.notes));
        requests.query(
                AskCounts.class,
                query -> new Noted(
                        ArchiveBounds.logStart(root.view()),
                        root.end(),
                        Arrays.stream(query.keys).map(counts::get).toArray()));
    }

    @Override
    public void save(ByteBuf out) {
        Wire.write(
                out,
                Notes.class,
                new Notes(counts.keySet().toLongArray(), counts.values().toLongArray()));
    }

    @Override
    public void load(ByteBuf in) {
        counts.clear();
        add(Wire.read(in, Notes.class));
    }

    private Done add(Notes notes) {
        for (int i = 0; i < notes.keys.length; i++) {
            counts.putAndMoveToLast(notes.keys[i], notes.counts[i]);
            if (counts.size() > MAX_NOTES) {
                counts.removeFirstLong();
            }
        }
        return new Done();
    }
}
