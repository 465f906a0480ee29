package io.weft.core.topic;

import static io.weft.protocol.topic.TopicMessages.TOPICS_AT_ONCE;
import static java.util.Objects.requireNonNull;

import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.core.broker.TopicRegistration.AskDrained;
import io.weft.core.broker.TopicRegistration.TopicsDeleted;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.topic.TopicRegistry.SettleDeletions;
import io.weft.core.topic.TopicRegistry.Settlement;
import io.weft.core.view.Member;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's work of settling deletions. It waits until no broker has a batch that it accepted before it heard of them, and then
 * asks the topic index where each topic's messages end. It reads no file, so nothing that the archive has lost can mislead it.
 *
 * <p>It cannot wait for a batch that a shard holds, since the one before it may be waiting for the deletion. Such a batch brings its
 * topic back at once. It does {@linkplain TransactionWait wait for transactions} that may have staged a batch of the topic.
 */
final class DeletionCheck {
    private final Leadership leadership;
    private final RootState root;
    private final TopicRegistry topics;
    private final String address;
    private final TransactionWait transactions;
    private final Backoff backoff = new Backoff(Times.FIRST_RETRY_NS, Times.RETRY_NS);

    /** Those that their last round left unsettled, in the order of that. They let the others go first. */
    private final Set<String> passedOver = new LinkedHashSet<>();

    private @Nullable Weft client;
    private boolean running;

    DeletionCheck(
            Leadership leadership, RootState root, TopicRegistry topics, String address, BooleanSupplier hasPins) {
        this.transactions = new TransactionWait(leadership, root, topics, hasPins);
        this.leadership = leadership;
        this.root = root;
        this.topics = topics;
        this.address = address;
    }

    void start() {
        leadership.onViewChange(this::beginRound);
        beginRound();
    }

    private void beginRound() {
        if (running) {
            return;
        }
        List<Topic> round = new ArrayList<>();
        int lookups = 0;
        passedOver.retainAll(topics.unsettled());
        List<String> names = new ArrayList<>(topics.unsettled());
        names.removeAll(passedOver);
        names.addAll(passedOver);
        for (String name : names) {
            passedOver.remove(name);
            passedOver.add(name);
            Topic topic = requireNonNull(topics.find(name));
            round.add(topic);
            lookups += Lookup.partsByFloor(topic).length;
            if (lookups >= TOPICS_AT_ONCE) {
                break;
            }
        }
        running = !round.isEmpty();
        if (running) {
            drain(round, requireNonNull(root.view().fact(TopicsDeleted.class)));
        }
    }

    private void drain(List<Topic> round, TopicsDeleted deletion) {
        List<String> brokers = root.view().members().values().stream()
                .filter(member -> member.up() && member.has(Role.BROKER))
                .map(Member::address)
                .toList();
        AskDrained ask = new AskDrained(
                deletion.viewVersion(), round.stream().mapToLong(Topic::id).toArray());
        OneCall.sendToAll(leadership.loop(), brokers, Service.FRONT, ask, Times.CALL_NS, drained -> {
            if (leadership.isActive() && drained.size() == brokers.size() && areLostBrokersFenced()) {
                LongSet held = LongOpenHashSet.toSet(
                        drained.values().stream().flatMapToLong(broker -> LongStream.of(broker.held())));
                transactions.await(round, free -> count(free, held));
            } else {
                later(() -> drain(round, deletion));
            }
        });
    }

    /** A shard can order a batch until its segment is closed. */
    private boolean areLostBrokersFenced() {
        return root.view().unclosedSegments().values().stream()
                .filter(segment -> segment.kind() == SegmentInfo.Kind.BATCHES)
                .map(SegmentInfo::writer)
                .allMatch(writer -> root.view().isUp(writer.node(), writer.incarnation()));
    }

    private void count(List<Topic> round, LongSet held) {
        if (round.isEmpty()) {
            later(this::endRound);
            return;
        }
        if (client == null) {
            client = Internals.inNode(List.of(leadership.loop()), address);
            leadership.onEnd(client::closeAsync);
        }
        List<Question> questions = round.stream()
                .map(topic -> new Question(
                        topic.name(),
                        IntStream.of(Lookup.partsByFloor(topic))
                                .mapToObj(Lookup::end)
                                .toList()))
                .toList();
        client.log().placesAsync(AskPlaces.FRESH, questions).whenComplete((answers, thrown) -> {
            if (answers == null || answers.isEmpty()) {
                later(this::endRound);
            } else {
                leadership.loop().execute(() -> settle(round, held, answers.get()));
            }
        });
    }

    private void settle(List<Topic> round, LongSet held, List<Answer> answers) {
        List<Settlement> settlements = IntStream.range(0, round.size())
                .mapToObj(i -> settlement(round.get(i), answers.get(i).places(), held))
                .toList();
        leadership.submit(
                new SettleDeletions(settlements),
                done -> {
                    backoff.reset();
                    endRound();
                },
                failure -> later(this::endRound));
    }

    /** The index takes a forgotten topic of the same name to have had messages up to its end. */
    private static Settlement settlement(Topic topic, List<Place> ends, LongSet held) {
        long shownEnd = IntStream.range(0, ends.size())
                .filter(part -> ends.get(part).lastEnd() > Math.max(topic.floor(part), topic.forgottenEnd()))
                .mapToLong(part -> ends.get(part).lastEnd())
                .max()
                .orElse(0);
        long end = ends.stream().mapToLong(Place::lastEnd).max().orElseThrow();
        return new Settlement(
                topic.name(), topic.version(), end, held.contains(topic.id()) ? Long.MAX_VALUE : shownEnd);
    }

    private void endRound() {
        running = false;
        beginRound();
    }

    private void later(Runnable step) {
        leadership.loop().schedule(backoff.nextNs(), () -> {
            if (leadership.isActive()) {
                step.run();
            }
        });
    }
}
