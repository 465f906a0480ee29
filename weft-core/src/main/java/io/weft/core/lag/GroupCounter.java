package io.weft.core.lag;

import io.weft.core.access.ReadableTopics;
import io.weft.core.group.Coordinator.DescribeReading;
import io.weft.core.group.Coordinator.Reading;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gets some groups' commits from their shards, and has their backlogs counted. Groups that do not exist are left out. */
final class GroupCounter {
    /** A description waits for a commit, and can take a MiB. */
    static final int GROUPS_AT_ONCE = 32;

    private final LagSources sources;
    private final BacklogCounter counter;
    private final ArrayDeque<String> undescribed;
    private final boolean withShares;
    private final Consumer<List<GroupBacklog>> onCounted;
    private final Consumer<Failure> onFailure;
    private final List<GroupBacklog> groups = new ArrayList<>();
    private BiConsumer<String, GroupState> onState = (name, state) -> {};
    private int describing;
    private boolean failed;

    GroupCounter(
            LagSources sources,
            BacklogCounter counter,
            List<String> names,
            boolean withShares,
            Consumer<List<GroupBacklog>> onCounted,
            Consumer<Failure> onFailure) {
        this.sources = sources;
        this.counter = counter;
        this.undescribed = new ArrayDeque<>(names);
        this.withShares = withShares;
        this.onCounted = onCounted;
        this.onFailure = onFailure;
    }

    /** The same, and passes on each state that it counts. */
    void start(BiConsumer<String, GroupState> listener) {
        onState = listener;
        start();
    }

    void start() {
        sources.topics().sync(this::describeMore, this::fail);
    }

    private void describeMore() {
        while (!failed && describing < GROUPS_AT_ONCE && !undescribed.isEmpty()) {
            describing++;
            describe(undescribed.remove());
        }
        if (!failed && describing == 0) {
            counter.count(() -> onCounted.accept(groups), this::fail);
        }
    }

    private void describe(String name) {
        Consumer<Reading> onReading = reading -> {
            if (reading.readScope() == 0) {
                add(name, reading, null);
            } else {
                sources.cluster()
                        .askRoot(
                                new ReadableTopics(reading.readScope()),
                                readable -> add(name, reading, readable),
                                this::fail);
            }
        };
        sources.shards().ask(Buckets.ofName(name), new DescribeReading(name), onReading, failure -> {
            if (failure.code() == Failure.Code.NOT_FOUND) {
                onDescribed();
            } else {
                fail(failure);
            }
        });
    }

    private void add(String name, Reading reading, ReadableTopics.@Nullable Found readable) {
        onState.accept(name, reading.state());
        groups.add(new GroupBacklog(name, reading, readable, withShares, counter));
        onDescribed();
    }

    private void onDescribed() {
        describing--;
        describeMore();
    }

    private void fail(Failure failure) {
        if (!failed) {
            failed = true;
            onFailure.accept(failure);
        }
    }
}
