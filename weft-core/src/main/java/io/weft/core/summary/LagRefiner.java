package io.weft.core.summary;

import static io.weft.protocol.summary.SummaryMessages.WHOLE_LOG;

import io.weft.core.catalog.GivenUp;
import io.weft.protocol.net.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes estimates of lag exact by reading the ranges in doubt, where that is cheap. A stopped group's result is remembered, so
 * it may read more. A running group has moved by the next question, so it gets little. Reading is rationed by time.
 */
final class LagRefiner {
    private static final long STOPPED_POSITIONS = 1 << 17;
    private static final long RUNNING_POSITIONS = 1 << 11;
    private static final int MAX_REMEMBERED_BYTES = 2 << 20;

    /** A range is read for at most this many backlogs of one topic, since each of them looks at every message. */
    private static final int MAX_SHARING = 64;

    /** What one question may spend reading. It is earned back a hundred times as slowly. */
    private static final long MOST_CREDIT_NS = 1_500_000_000;

    private static final int EARNING = 100;

    private final Loop loop;
    private final SummaryReader reader;
    private final Map<Backlog.Key, Backlog.Passed> remembered = new LinkedHashMap<>(16, 0.75f, true);
    private long creditNs = MOST_CREDIT_NS;
    private long earnedUntilNs;
    private int rememberedBytes;

    /** What is remembered holds only until a recovery gives up more than this. */
    private GivenUp rememberedWith = GivenUp.NOTHING;

    LagRefiner(Loop loop, SummaryReader reader) {
        this.loop = loop;
        this.reader = reader;
        this.earnedUntilNs = loop.nowNs();
    }

    /** One call at a time. */
    void refine(List<GroupBacklog> groups, GivenUp givenUp, Runnable onDone) {
        if (!Arrays.equals(givenUp.segments(), rememberedWith.segments())
                || !Arrays.equals(givenUp.keptBytes(), rememberedWith.keptBytes())) {
            remembered.clear();
            rememberedBytes = 0;
            rememberedWith = givenUp;
        }
        creditNs = Math.min(MOST_CREDIT_NS, creditNs + (loop.nowNs() - earnedUntilNs) / EARNING);
        earnedUntilNs = loop.nowNs();
        // Running groups leave two thirds of the credit to those that stop.
        read(
                doubtful(groups, false),
                // Before that, a track can still get messages that have been trimmed.
                reader.cluster().view().hasFormat(3),
                0,
                () -> read(doubtful(groups, true), false, MOST_CREDIT_NS * 2 / 3, onDone));
    }

    private ArrayDeque<Backlog> doubtful(List<GroupBacklog> groups, boolean running) {
        Set<Backlog> found = new LinkedHashSet<>();
        groups.stream()
                .filter(group -> group.hasMembers == running)
                .flatMap(group -> Stream.concat(
                        group.whole.stream(), group.shares.values().stream().flatMap(List::stream)))
                .filter(backlog -> !backlog.isExact() && !recall(backlog))
                .filter(backlog ->
                        backlog.doubtTo() - backlog.doubtFrom() <= (running ? RUNNING_POSITIONS : STOPPED_POSITIONS))
                .sorted(Comparator.comparingLong(Backlog::doubtFrom))
                .forEach(found::add);
        return new ArrayDeque<>(found);
    }

    private boolean recall(Backlog backlog) {
        Backlog.Passed passed = backlog.isLasting() ? remembered.get(backlog.key) : null;
        if (passed != null) {
            backlog.recall(passed);
        }
        return passed != null;
    }

    /** Ranges that overlap are read as one. */
    private void read(ArrayDeque<Backlog> queue, boolean remember, long leastCreditNs, Runnable onDone) {
        if (queue.isEmpty() || creditNs <= leastCreditNs) {
            onDone.run();
            return;
        }
        Map<String, List<Backlog>> byTopic = new HashMap<>();
        List<Backlog> sharing = new ArrayList<>();
        long from = queue.element().doubtFrom();
        long to = from;
        while (!queue.isEmpty() && queue.element().doubtFrom() <= to) {
            List<Backlog> ofTopic =
                    byTopic.computeIfAbsent(queue.element().key.topic().topic(), absent -> new ArrayList<>());
            if (ofTopic.size() == MAX_SHARING) {
                break;
            }
            ofTopic.add(queue.element());
            sharing.add(queue.element());
            to = Math.max(to, queue.remove().doubtTo());
        }
        List<Backlog> ofAll = byTopic.getOrDefault(WHOLE_LOG, List.of());
        sharing.forEach(Backlog::startSeeing);
        long beganNs = loop.nowNs();
        long allowedNs = creditNs - leastCreditNs;
        reader.scan(
                from,
                to,
                allowedNs,
                (position, topic, slot, partitioning, latestMs) -> {
                    byTopic.getOrDefault(topic, List.of())
                            .forEach(backlog -> backlog.see(position, slot, partitioning));
                    ofAll.forEach(backlog -> backlog.see(position, slot, partitioning));
                },
                whole -> {
                    creditNs -= loop.nowNs() - beganNs;
                    if (whole) {
                        sharing.forEach(Backlog::onSeenAll);
                    }
                    if (remember && (whole || allowedNs == MOST_CREDIT_NS)) {
                        sharing.stream().filter(Backlog::isLasting).forEach(this::remember);
                    }
                    loop.execute(() -> read(queue, remember, leastCreditNs, onDone));
                });
    }

    /** An estimate is remembered too if all the credit was not enough, so that it is not tried again. */
    private void remember(Backlog backlog) {
        rememberedBytes += remembered.put(backlog.key, backlog.passed()) == null ? bytes(backlog.key) : 0;
        while (rememberedBytes > MAX_REMEMBERED_BYTES) {
            Backlog.Key oldest = remembered.keySet().iterator().next();
            remembered.remove(oldest);
            rememberedBytes -= bytes(oldest);
        }
    }

    private static int bytes(Backlog.Key key) {
        return 256 + key.topic().topic().length() + Long.BYTES * key.marks().positions().length;
    }
}
