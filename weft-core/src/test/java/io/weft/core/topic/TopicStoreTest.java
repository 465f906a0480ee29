package io.weft.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.topic.TopicStore.SavedTopics;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.topic.TopicSettings;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicStoreTest {
    private final Set<String> used = new HashSet<>();
    private TopicStore store = new TopicStore();
    private int pagesWithMore;
    private int restarts;

    /** Records are so large that a table takes several pages, between which it changes, and questions fail. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aFollowerEndsEachSyncWithTheRootsTable(long seed) {
        Random random = new Random(seed);
        TopicFollower follower = new TopicFollower((ask, onPage, onFailure) -> {
            change(random, random.nextInt(3));
            if (random.nextInt(8) == 0) {
                onFailure.accept(new Failure(Failure.Code.UNAVAILABLE, "no leader"));
                return;
            }
            var page = store.page(ask, 0, 0, null);
            pagesWithMore += page.more() ? 1 : 0;
            restarts += page.restart() ? 1 : 0;
            onPage.accept(page);
        });
        Map<String, Topic> heard = new HashMap<>();
        follower.onChange((before, after) -> assertThat(
                        after == null
                                ? heard.remove(Objects.requireNonNull(before).name())
                                : heard.put(after.name(), after))
                .isSameAs(before));

        for (int round = 0; round < 200; round++) {
            change(random, random.nextInt(round % 10 == 0 ? 400 : 4));
            if (round % 50 == 0) {
                store = new TopicStore(
                        Wire.fromBytes(Wire.toBytes(SavedTopics.class, store.save()), SavedTopics.class));
            }
            follower.sync(
                    () -> {
                        assertThat(versions(follower.all())).isEqualTo(versions(store.all()));
                        assertThat(heard).hasSameSizeAs(store.all());
                        assertThat(follower.all()).allMatch(topic -> topic.equals(follower.topic(topic.id())));
                    },
                    failure -> {});
        }

        assertThat(pagesWithMore).isGreaterThan(10);
        assertThat(restarts).isGreaterThan(3);
        assertThat(used).allMatch(store::mayHaveBeenUsed);
    }

    @Test
    void aDeletedTopicStaysWhileItHidesMessagesOfTheLog() {
        store.put(Topic.of("t", 0, 0, 1, TopicSettings.NONE)
                .withFloors(10, new long[0])
                .withDeleted(10));

        assertThat(store.dropOldest(9)).isFalse();
        assertThat(store.dropOldest(10)).isTrue();
        assertThat(store.bytes() + store.deletedPartitions() + store.livePartitions())
                .isZero();
        assertThat(store.mayHaveBeenUsed("t")).isTrue();
        assertThat(store.mayHaveBeenUsed("u")).isFalse();
    }

    @Test
    void marksOfAgeAreFewAndNeverEarly() {
        AgeMarks marks = new AgeMarks();
        long nowMs = 0;
        for (int tick = 0; tick < 20_000; tick++) {
            nowMs += 500;
            marks.add(nowMs, nowMs);
        }

        for (long ageMs = 1; ageMs < nowMs / 2; ageMs += 1 + ageMs / 7) {
            assertThat(nowMs - marks.olderThan(ageMs)).isBetween(ageMs, ageMs + ageMs / 60 + 500);
        }
        assertThat(marks.olderThan(Long.MAX_VALUE)).isZero();
        assertThat(marks.save().ends()).hasSizeLessThan(800);
    }

    private void change(Random random, int changes) {
        for (int i = 0; i < changes; i++) {
            String name = "topic-" + random.nextInt(150);
            Topic topic = Topic.of(name, 0, 0, 4096, TopicSettings.NONE).withFloors(0, new long[4096]);
            if (random.nextInt(4) == 0) {
                store.dropOldest(0);
            } else {
                store.put(store.isLive(name) && random.nextBoolean() ? topic.withDeleted(0) : topic);
                used.add(name);
            }
        }
    }

    private static List<String> versions(Collection<Topic> topics) {
        return topics.stream()
                .map(topic -> topic.name() + "@" + topic.version())
                .toList();
    }
}
