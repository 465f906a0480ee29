package io.weft.core.topicindex;

import io.netty.buffer.ByteBuf;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.Upgrade;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * The index cannot count below the log's start. So the counts that may still be asked for are noted here before a trim passes them.
 * Each note is a fact about the log, so a late or repeated one does no harm.
 */
public final class TrimNotes implements RootPart {
    private final RootState root;
    private final Map<Subject, Long2LongLinkedOpenHashMap> tables = new EnumMap<>(Subject.class);

    /** Each has its own bound, beyond which its oldest notes are forgotten. */
    public enum Subject {
        /** The number of messages before a group's commit, by a hash of the commit. Without it the group's loss is given as a bound. */
        COMMITS(1 << 14),

        /** The offset of a batch that a Kafka producer may send again, by its position. Without it the retry times out. */
        BATCHES(1 << 16);

        private final int mostNotes;

        Subject(int mostNotes) {
            this.mostNotes = mostNotes;
        }
    }

    @Sized
    public record Notes(Subject subject, long[] keys, long[] counts) {}

    @Tag(0x1D7C58E2)
    public record NoteCounts(Notes notes) implements Request<Done>, Upgrade.Format4 {}

    @Tag(0x72A9306B)
    public record AskCounts(Subject subject, long[] keys) implements Request<Noted> {}

    /** With the log's bounds. A count that was never noted is -1. */
    public record Noted(long start, long end, long[] counts) {}

    public TrimNotes(RootState root) {
        this.root = root;
    }

    @Override
    public String name() {
        return "trim-notes";
    }

    @Override
    public void register(Requests requests) {
        requests.command(NoteCounts.class, command -> add(command.notes));
        requests.query(
                AskCounts.class,
                query -> new Noted(
                        ArchiveBounds.logStart(root.view()),
                        root.end(),
                        Arrays.stream(query.keys)
                                .map(key -> table(query.subject).getOrDefault(key, -1L))
                                .toArray()));
    }

    /** Notes only describe the log. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        for (Subject subject : Subject.values()) {
            Long2LongLinkedOpenHashMap counts = table(subject);
            Wire.write(
                    out,
                    Notes.class,
                    new Notes(
                            subject,
                            counts.keySet().toLongArray(),
                            counts.values().toLongArray()));
        }
    }

    @Override
    public void load(ByteBuf in) {
        tables.clear();
        for (int left = Subject.values().length; left > 0; left--) {
            add(Wire.read(in, Notes.class));
        }
    }

    private Done add(Notes notes) {
        Long2LongLinkedOpenHashMap counts = table(notes.subject);
        for (int i = 0; i < notes.keys.length; i++) {
            counts.putAndMoveToLast(notes.keys[i], notes.counts[i]);
            if (counts.size() > notes.subject.mostNotes) {
                counts.removeFirstLong();
            }
        }
        return new Done();
    }

    private Long2LongLinkedOpenHashMap table(Subject subject) {
        return tables.computeIfAbsent(subject, unused -> new Long2LongLinkedOpenHashMap());
    }
}
