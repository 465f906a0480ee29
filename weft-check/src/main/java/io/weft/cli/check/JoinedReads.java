package io.weft.cli.check;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Passes a history on, with the pieces of each batch that a group's members got joined again. Members that share the
 * keys record a run for nearly every message, and only their union is judged, so it breaks the same promises. A joined
 * run bears the number of the member that got its first message.
 */
final class JoinedReads implements History {
    /** For each group. The members' events come in turns of some thousands. */
    private static final int MOST_WAITING = 1 << 17;

    private record Run(long reader, long position, int count, long publisher, long sequence) {
        boolean goesOnIn(Run next) {
            return next.publisher == publisher
                    && next.position == position + count
                    && next.sequence == sequence + count;
        }
    }

    private final History out;
    private final Map<String, List<Run>> byGroup = new LinkedHashMap<>();
    private final Long2ObjectMap<List<Run>> byMember = new Long2ObjectOpenHashMap<>();

    JoinedReads(History out) {
        this.out = out;
    }

    @Override
    public void readerOpened(long reader, String group, boolean shared, long tags, long from) {
        if (shared && !group.isEmpty()) {
            byMember.put(reader, byGroup.computeIfAbsent(group, unused -> new ArrayList<>()));
        }
        out.readerOpened(reader, group, shared, tags, from);
    }

    @Override
    public void read(long reader, long position, int count, long publisher, long sequence, long digest) {
        List<Run> waiting = byMember.get(reader);
        if (waiting == null || digest != NO_DIGEST) {
            out.read(reader, position, count, publisher, sequence, digest);
            return;
        }
        waiting.add(new Run(reader, position, count, publisher, sequence));
        if (waiting.size() == MOST_WAITING) {
            passOn(waiting);
        }
    }

    /** Passes on the reads that still wait. */
    void flush() {
        byGroup.values().forEach(this::passOn);
    }

    private void passOn(List<Run> runs) {
        runs.sort(Comparator.comparingLong(Run::position));
        for (int next = 0; next < runs.size(); ) {
            Run first = runs.get(next++);
            int count = first.count;
            while (next < runs.size() && runs.get(next - 1).goesOnIn(runs.get(next))) {
                count = Math.addExact(count, runs.get(next++).count);
            }
            out.read(first.reader, first.position, count, first.publisher, first.sequence, NO_DIGEST);
        }
        runs.clear();
    }

    @Override
    public void clock(long clock) {
        out.clock(clock);
    }

    @Override
    public void firstTag(int tag) {
        out.firstTag(tag);
    }

    @Override
    public void waive(Promise promise) {
        out.waive(promise);
    }

    @Override
    public void published(
            long publisher,
            long sequence,
            int count,
            int tag,
            long digest,
            Outcome outcome,
            long position,
            long sentNs,
            long outcomeNs) {
        out.published(publisher, sequence, count, tag, digest, outcome, position, sentNs, outcomeNs);
    }

    @Override
    public void resumed(long publisher, long ordered) {
        out.resumed(publisher, ordered);
    }

    @Override
    public void finished(long publisher) {
        out.finished(publisher);
    }

    @Override
    public void damaged(long reader, long position) {
        out.damaged(reader, position);
    }

    @Override
    public void trimmed(long reader, long firstKept) {
        out.trimmed(reader, firstKept);
    }

    @Override
    public void reached(long reader, long position) {
        out.reached(reader, position);
    }

    @Override
    public void endSeen(long end, long askedNs, long answeredNs) {
        out.endSeen(end, askedNs, answeredNs);
    }
}
