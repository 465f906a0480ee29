package io.weft.core.summary;

import static io.weft.protocol.summary.SummaryMessages.WHOLE_LOG;

import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.summary.TallyMessages.AskStoredCounts;
import io.weft.core.summary.TallyMessages.AskStoredTotals;
import io.weft.core.summary.TallyMessages.StoredCounts;
import io.weft.core.summary.TallyMessages.StoredTotals;
import io.weft.protocol.summary.SummaryMessages.AskTopicLosses;
import io.weft.protocol.summary.SummaryMessages.NamedCount;
import io.weft.protocol.summary.SummaryMessages.TopicLoss;
import io.weft.protocol.summary.SummaryMessages.TopicLosses;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The root's answers about all topics at once: their totals, and what they have lost. */
record TopicQueries(
        RootState root,
        SummaryTable summaries,
        Map<String, TopicTracks> topics,
        SummaryTable.TopicList list,
        Holes holes,
        DeletedTopics deleted) {
    void register(Requests requests) {
        requests.query(AskStoredTotals.class, query -> totals(topics));
        requests.query(AskStoredCounts.class, query -> counts());
        requests.query(AskTopicLosses.class, query -> topicLosses());
    }

    /** A topic whose messages release 0.1 trimmed is listed, but has no tracks. One that was listed when a hole was trimmed is inexact. */
    private StoredCounts counts() {
        Map<String, TopicTracks> all = new TreeMap<>(topics);
        list.all().forEach(name -> all.computeIfAbsent(name, summaries::find));
        long uncountedEnd = holes.endBelow(root.view().start());
        List<String> inexact = all.entrySet().stream()
                .filter(topic -> topic.getValue().listedAt < uncountedEnd
                        && !topic.getKey().equals(WHOLE_LOG))
                .map(Map.Entry::getKey)
                .toList();
        return new StoredCounts(totals(all), inexact);
    }

    private StoredTotals totals(Map<String, TopicTracks> of) {
        summaries.reading().onAsked();
        if (summaries.summarizedEnd() < summaries.covered()) {
            throw new Refusal(SummaryReader.UNCOUNTED.code(), SummaryReader.UNCOUNTED.message());
        }
        List<NamedCount> totals = of.entrySet().stream()
                .filter(topic -> !topic.getKey().equals(WHOLE_LOG))
                .map(topic ->
                        new NamedCount(topic.getKey(), topic.getValue().whole.count()))
                .toList();
        return new StoredTotals(summaries.covered(), root.end(), totals);
    }

    /** One past the last message that each topic has surely lost, deleted topics included, the highest first. */
    private TopicLosses topicLosses() {
        long start = root.view().start();
        Map<String, Long> ends = new TreeMap<>();
        deleted.losses().forEach(loss -> ends.put(loss.topic(), DeletedTopics.highest(loss.ends())));
        topics.forEach((name, topic) -> ends.merge(
                name,
                topic.losses(1, start, topic.blindEnd(start, holes), topic.edge)
                        .get(0)
                        .earliest(),
                Math::max));
        return new TopicLosses(
                start,
                ends.entrySet().stream()
                        .filter(topic -> topic.getValue() > 0 && !topic.getKey().equals(WHOLE_LOG))
                        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                        .map(topic -> new TopicLoss(topic.getKey(), topic.getValue()))
                        .toList());
    }
}
