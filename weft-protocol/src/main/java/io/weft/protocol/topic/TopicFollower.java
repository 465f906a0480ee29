package io.weft.protocol.topic;

import io.weft.protocol.net.SharedQuestion;
import io.weft.protocol.topic.TopicMessages.AskTopics;
import io.weft.protocol.topic.TopicMessages.Format7From;
import io.weft.protocol.topic.TopicMessages.Page;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the root's table of topics, which {@link #sync} brings up to date by fetching what has changed. It syncs on one loop, and
 * any thread may read it. A record may be newer than {@link #version}, and is never older.
 *
 * <p>The root follows each change of a topic's existence, base or partitions with an epoch that has no slices. So whoever follows the
 * epochs, and syncs at each such one from {@link #nextEpoch} on, knows every change before any position beyond it.
 */
public final class TopicFollower {
    /** Asks the root, directly or through a node. */
    public interface Source {
        void ask(AskTopics request, Consumer<Page> onPage, Consumer<Failure> onFailure);
    }

    private final Source source;
    private final Map<String, Topic> byName = new ConcurrentSkipListMap<>();

    private final List<BiConsumer<@Nullable Topic, @Nullable Topic>> listeners = new ArrayList<>();
    private final SharedQuestion<Optional<Failure>> syncs = new SharedQuestion<>(this::fetch);

    /** While it starts again from the beginning: the names that no page has had yet. */
    private final Set<String> unseen = new HashSet<>();

    /** Most copies never need it. */
    private @Nullable Map<Long, Topic> byId;

    private AskTopics next = new AskTopics(0, 0);
    private volatile long version;
    private volatile long end;
    private volatile long nextEpoch;
    private volatile @Nullable Rebased rebased;
    private volatile @Nullable Format7From format7From;

    public TopicFollower(Source source) {
        this.source = source;
    }

    /** {@code onDone} runs once this has every change that was committed before the call. Calls at about the same time share one question. */
    public void sync(Runnable onDone, Consumer<Failure> onFailure) {
        syncs.ask(outcome -> outcome.ifPresentOrElse(onFailure, onDone));
    }

    /** The listener gets a topic's record before and after each change, on the loop that syncs. Null stands for none. */
    public void onChange(BiConsumer<@Nullable Topic, @Nullable Topic> listener) {
        listeners.add(listener);
    }

    /** It may be {@link Topic#isDeleted deleted}. */
    public @Nullable Topic topic(String name) {
        return byName.get(name);
    }

    /** Only for the loop that syncs. */
    public @Nullable Topic topic(long id) {
        if (byId == null) {
            byId = byName.values().stream()
                    .collect(Collectors.toMap(Topic::id, topic -> topic, (one, other) -> other, HashMap::new));
        }
        return byId.get(id);
    }

    /** By name, with the deleted ones. */
    public Collection<Topic> all() {
        return Collections.unmodifiableCollection(byName.values());
    }

    /** It has every change up to this version. */
    public long version() {
        return version;
    }

    /** Whether the root has ever dropped a deleted topic's record. Only for the loop that syncs. */
    public boolean hasDropped() {
        return next.dropped() > 0;
    }

    /** The log's end at the last sync. It has every change below that position. */
    public long end() {
        return end;
    }

    /** It has every change that an epoch below this number marks. */
    public long nextEpoch() {
        return nextEpoch;
    }

    /** As of the last sync. */
    public @Nullable Rebased rebased() {
        return rebased;
    }

    /** Whether no node of release 0.6 or earlier can have served one of a topic's messages, as of the last sync. */
    public boolean wasCreatedInFormat7(Topic topic) {
        Format7From from = format7From;
        return from != null && topic.created() >= from.position();
    }

    private void fetch(Consumer<Optional<Failure>> onOutcome) {
        source.ask(
                next,
                page -> {
                    take(page);
                    if (page.more()) {
                        fetch(onOutcome);
                    } else {
                        onOutcome.accept(Optional.empty());
                    }
                },
                failure -> onOutcome.accept(Optional.of(failure)));
    }

    private void take(Page page) {
        if (page.restart()) {
            unseen.addAll(byName.keySet());
        }
        page.topics().forEach(this::put);
        if (page.dropped() != next.dropped()) {
            byName.values().stream()
                    .filter(topic -> topic.isDeleted() && topic.version() <= page.dropped())
                    .filter(topic -> !unseen.contains(topic.name()))
                    .toList()
                    .forEach(this::remove);
        }
        next = new AskTopics(page.version(), page.dropped());
        if (!page.more()) {
            unseen.stream().sorted().map(byName::get).toList().forEach(this::remove);
            unseen.clear();
            version = page.version();
            end = page.end();
            nextEpoch = page.nextEpoch();
            rebased = page.rebased();
            format7From = page.format7From();
        }
    }

    private void put(Topic fetched) {
        Topic topic = SharedTopics.intern(fetched);
        unseen.remove(topic.name());
        Topic before = byName.put(topic.name(), topic);
        if (byId != null) {
            byId.put(topic.id(), topic);
        }
        listeners.forEach(listener -> listener.accept(before, topic));
    }

    private void remove(Topic topic) {
        byName.remove(topic.name());
        if (byId != null) {
            byId.remove(topic.id(), topic);
        }
        listeners.forEach(listener -> listener.accept(topic, null));
    }
}
