package io.weft.core.lag;

import io.weft.protocol.lag.LagMessages.Oldest;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds the oldest unread message of groups whose backlogs have been counted, and its age. A group's commit does not tell that: one
 * of a quiet topic may be days old when the next message comes. So the index finds each bookmark's first message.
 *
 * <p>Lags are shown without this if need be. It answers within its time, with the groups that it has found by then.
 */
final class OldestUnread {
    private final LagSources sources;
    private final OrderClock clock;
    private final long end;
    private final Consumer<List<Oldest>> onFound;
    private final List<Oldest> found = new ArrayList<>();
    private final Map<Long, CompletableFuture<Optional<OrderClock.Ordered>>> times = new HashMap<>();
    private final Loop.Timer limit;

    /** The bookmarks that a search has brought to a message which is certain to be their first. */
    private final Set<Bookmark> certain = new HashSet<>();

    private int unfinished;
    private boolean ended;

    /** {@code end} is the log's, as of the count. */
    OldestUnread(LagSources sources, OrderClock clock, long end, Consumer<List<Oldest>> onFound) {
        this.sources = sources;
        this.clock = clock;
        this.end = end;
        this.onFound = onFound;
        this.limit = sources.cluster().loop().schedule(Times.CALL_NS, this::finish);
    }

    void find(List<GroupBacklog> groups) {
        Map<GroupBacklog, List<Bookmark>> from = new LinkedHashMap<>();
        groups.forEach(group -> from.put(group, group.unreadFrom()));
        unfinished = groups.size();
        search(from);
    }

    private void search(Map<GroupBacklog, List<Bookmark>> from) {
        List<Bookmark> asked = from.values().stream()
                .flatMap(List::stream)
                .filter(mark -> !mark.topic().isEmpty())
                .distinct()
                .toList();
        Consumer<List<Answer>> take = answers -> {
            Map<Bookmark, Long> firsts = new HashMap<>();
            for (int i = 0; i < asked.size(); i++) {
                Place place = answers.get(i).places().get(0);
                long first = place.position();
                if (place.isExact() && !mayBeHidden(asked.get(i), first)) {
                    certain.add(asked.get(i).from(first));
                }
                firsts.put(asked.get(i), first < answers.get(i).through() ? first : Long.MAX_VALUE);
            }
            advance(from, firsts);
        };
        List<Question> questions = asked.stream()
                .map(mark -> new Question(mark.topic(), List.of(mark.first()), Times.SHORT_CALL_NS))
                .toList();
        sources.index().ask(end, questions, Times.CALL_NS, take, failure -> finish());
    }

    /** A search of a whole topic does not heed the floors of single partitions. */
    private boolean mayBeHidden(Bookmark mark, long position) {
        Topic topic = sources.topics().topic(mark.topic());
        return topic != null
                && mark.partition() == Lookup.WHOLE_TOPIC
                && position < topic.forReaders().highestFloor();
    }

    /** A group whose first message is one that it skips is asked about again. */
    private void advance(Map<GroupBacklog, List<Bookmark>> from, Map<Bookmark, Long> firsts) {
        Map<GroupBacklog, List<Bookmark>> again = new LinkedHashMap<>();
        from.forEach((group, marks) -> {
            List<Bookmark> moved = marks.stream()
                    .map(mark -> mark.from(Math.max(mark.at(), firsts.getOrDefault(mark, 0L))))
                    .filter(mark -> mark.at() < (mark.topic().isEmpty() ? end : Long.MAX_VALUE))
                    .toList();
            Bookmark oldest =
                    moved.stream().min(Comparator.comparingLong(Bookmark::at)).orElse(null);
            if (oldest == null) {
                found.add(new Oldest(group.name(), Oldest.NOTHING_UNREAD, 0, true, new long[0]));
                unfinished--;
            } else if (group.skips(oldest.at())) {
                again.put(
                        group,
                        moved.stream().map(mark -> pastSkipped(group, mark)).toList());
            } else {
                date(group, oldest);
            }
        });
        if (unfinished == 0) {
            finish();
        } else if (!again.isEmpty() && !ended) {
            search(again);
        }
    }

    private static Bookmark pastSkipped(GroupBacklog group, Bookmark mark) {
        long position = mark.at();
        while (group.skips(position)) {
            position++;
        }
        return mark.from(position);
    }

    private void date(GroupBacklog group, Bookmark oldest) {
        times.computeIfAbsent(oldest.at(), at -> clock.find(oldest.topic(), at, Times.CALL_NS))
                .thenAccept(known -> {
                    long nowMs = sources.cluster().loop().wallMs();
                    known.ifPresent(ordered -> found.add(new Oldest(
                            group.name(),
                            oldest.at(),
                            Math.max(0, nowMs - ordered.wallMs()),
                            !ordered.isArchived() && (oldest.topic().isEmpty() || certain.contains(oldest)),
                            group.ownersOf(oldest.slots()))));
                    if (--unfinished == 0) {
                        finish();
                    }
                });
    }

    private void finish() {
        if (!ended) {
            ended = true;
            limit.cancel();
            onFound.accept(List.copyOf(found));
        }
    }
}
