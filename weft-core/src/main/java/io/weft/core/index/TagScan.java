package io.weft.core.index;

import io.netty.buffer.ByteBuf;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.Slice;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.Entries;
import io.weft.protocol.index.TagTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One pass over entries, for all of its filtered followers that stand at the same position. */
final class TagScan {
    private final Epochs epochs;
    private final TagTable<EntryFollower> table = new TagTable<>();
    private final List<EntryFollower> taking = new ArrayList<>();
    private final List<EntryFollower> matched = new ArrayList<>();
    private final Consumer<EntryFollower> match = matched::add;
    private final Granted slice = new Granted();
    private int hungry;

    TagScan(Epochs epochs) {
        this.epochs = epochs;
    }

    void add(EntryFollower follower, Filter filter) {
        table.add(follower, filter);
    }

    void remove(EntryFollower follower) {
        table.remove(follower);
    }

    /** Gives the followers at a position their entries among some epochs, and returns how far it got. */
    long pass(List<Epoch> run, long from) {
        for (EntryFollower follower : table.readers()) {
            if (follower.beginPass(from)) {
                taking.add(follower);
            }
        }
        hungry = taking.size();
        long reached = from;
        for (int i = 0; i < run.size() && hungry > 0; i++) {
            slice.start(run.get(i));
            while (hungry > 0 && slice.next()) {
                if (slice.endPosition() > from && slice.messages() > 0) {
                    passSlice(from);
                    reached = slice.endPosition();
                }
            }
        }
        for (EntryFollower follower : taking) {
            follower.endPass(reached);
        }
        taking.clear();
        return reached;
    }

    private void passSlice(long from) {
        epochs.open(slice);
        ByteBuf bytes = slice.body();
        int end = Slice.entriesEnd(bytes, slice.bodyIndex());
        long first = slice.firstPosition();
        for (int at = slice.bodyIndex() + Slice.HEADER_BYTES; at < end; at += Entries.BYTES) {
            long next = first + Entries.messages(bytes, at);
            if (next > from) {
                table.forEach(Entries.tag(bytes, at), match);
                for (int i = 0; i < matched.size(); i++) {
                    hungry -= matched.get(i).offer(first, bytes, at) ? 1 : 0;
                }
                matched.clear();
            }
            first = next;
        }
    }
}
