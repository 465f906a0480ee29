package io.weft.core.lag;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.GivenUp;
import io.weft.core.legacy.SummaryTable;
import io.weft.core.legacy.SummaryTable.Total;
import io.weft.core.root.Leadership;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.topic.TopicRegistry;
import io.weft.core.topicindex.IndexPlan;
import io.weft.core.topicindex.Indexers;
import io.weft.core.view.Upgrade;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.time.Times;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.TopicIndexClient;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * How many messages of each topic an earlier release had trimmed, which the index never saw. The old summaries show that, except
 * where the log begins inside one of their runs. Then it is their total, less what the index counts in the ranges that they covered. The leader works it out once, and the summaries are then emptied.
 */
public final class InheritedTotals implements RootPart {
    /** Beyond this the totals stay inexact. */
    private static final int MAX_LOOKUPS = 4 * AskPlaces.MAX_LOOKUPS;

    private final RootState root;
    private final SummaryTable summaries;
    private Trimmed trimmed = new Trimmed(false, List.of());

    /** Unless it is exact, the topic may have had more. */
    @Sized
    record Count(long topic, long messages, boolean exact) {}

    /** In no order. */
    @Sized
    record Trimmed(boolean settled, List<Count> topics) {}

    @Tag(0x4F27C0B8)
    record Inherit(Trimmed trimmed) implements Request<Done>, Upgrade.Format4 {}

    @Tag(0x25E8A16D)
    record AskTrimmed() implements Request<Trimmed> {}

    public InheritedTotals(RootState root, SummaryTable summaries) {
        this.root = root;
        this.summaries = summaries;
    }

    @Override
    public String name() {
        return "inherited-totals";
    }

    @Override
    public void register(Requests requests) {
        requests.query(AskTrimmed.class, query -> trimmed);
        requests.command(Inherit.class, command -> {
            trimmed = trimmed.settled ? trimmed : command.trimmed;
            summaries.clear();
            return new Done();
        });
    }

    @Override
    public void lead(Leadership leadership) {
        if (!trimmed.settled) {
            TopicIndexClient index = new TopicIndexClient(
                    leadership.loop(), (onFound, onFailure) -> onFound.accept(Indexers.ownersIn(root.view())));
            leadership.onEnd(index::close);
            settle(leadership, index);
        }
    }

    /** Totals only describe the log. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, Trimmed.class, trimmed);
    }

    @Override
    public void load(ByteBuf in) {
        trimmed = Wire.read(in, Trimmed.class);
    }

    private void settle(Leadership leadership, TopicIndexClient index) {
        Consumer<Failure> later = failure -> leadership.loop().schedule(Times.TICK_NS, () -> settle(leadership, index));
        IndexPlan plan = IndexPlan.in(root.view());
        if (!leadership.isActive()) {
            return;
        } else if (!plan.hasOffsets() || !TopicRegistry.isAdopted(root.view())) {
            later.accept(Upgrade.UNFINISHED);
            return;
        }
        long[] ranges = summaries.countedRanges(plan.countedFrom());
        Map<String, Total> totals = plan.countedFrom() == 0 ? Map.of() : summaries.totals(plan.countedFrom());
        List<String> cut = totals.entrySet().stream()
                .filter(topic -> topic.getValue().cut())
                .map(Map.Entry::getKey)
                .toList();
        boolean isCountable = GivenUp.of(root.view()).endPosition() <= plan.countedFrom()
                && ranges.length <= Math.min(AskPlaces.MAX_LOOKUPS, MAX_LOOKUPS / Math.max(1, cut.size()));
        List<Lookup> lookups = Arrays.stream(ranges)
                .mapToObj(position -> Lookup.atPosition(Lookup.WHOLE_TOPIC, position))
                .toList();
        List<Question> questions = cut.stream()
                .filter(topic -> isCountable)
                .map(topic -> new Question(topic, lookups))
                .toList();
        index.ask(
                AskPlaces.FRESH,
                questions,
                LagSources.TIMEOUT_NS,
                answers ->
                        leadership.submit(new Inherit(subtract(totals, ranges, questions, answers)), done -> {}, later),
                later);
    }

    /** The index counts from the first range's beginning, so only a trim beyond that range's end has spoilt an answer. */
    private static Trimmed subtract(
            Map<String, Total> totals, long[] ranges, List<Question> questions, List<Answer> answers) {
        Map<String, Long> kept = new TreeMap<>();
        for (int i = 0; i < answers.size(); i++) {
            Answer answer = answers.get(i);
            if (answer.start() <= ranges[1] && answer.countedFrom() == ranges[0]) {
                long count = IntStream.range(1, ranges.length)
                        .mapToLong(at ->
                                (at % 2 == 0 ? -1 : 1) * answer.places().get(at).messages())
                        .sum();
                kept.put(questions.get(i).topic(), count);
            }
        }
        List<Count> counts = new ArrayList<>();
        totals.forEach((topic, total) -> counts.add(
                kept.containsKey(topic)
                        ? new Count(
                                Topics.id(topic),
                                Math.max(total.trimmed(), total.messages() - kept.get(topic)),
                                total.whole())
                        : new Count(Topics.id(topic), total.trimmed(), total.whole() && !total.cut())));
        return new Trimmed(true, counts);
    }
}
