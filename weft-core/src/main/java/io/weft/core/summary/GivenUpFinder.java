package io.weft.core.summary;

import io.weft.core.catalog.GivenUp;
import io.weft.core.summary.TallyMessages.Doubts;
import io.weft.core.summary.TallyMessages.NamedEdge;
import io.weft.protocol.net.Reply;
import io.weft.protocol.summary.Contents;
import io.weft.protocol.summary.SummaryMessages.GivenUpTopics;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.Summaries;
import java.util.List;
import java.util.stream.IntStream;

/** Tracks go on counting what a recovery has given up, so only reading shows that a topic has nothing else left. */
final class GivenUpFinder {
    private GivenUpFinder() {}

    static void find(SummaryReader reader, List<String> names, Reply<GivenUpTopics> reply) {
        long end = GivenUp.of(reader.cluster().view()).endPosition();
        List<Partitioned> topics =
                names.stream().distinct().map(name -> new Partitioned(name, 1)).toList();
        if (end <= reader.cluster().view().start() || topics.isEmpty()) {
            reply.send(new GivenUpTopics(end, List.of()));
        } else {
            reader.summarize(topics, summaries -> read(reader, topics, summaries, end, reply), reply::fail);
        }
    }

    private static void read(
            SummaryReader reader, List<Partitioned> topics, Summaries summaries, long end, Reply<GivenUpTopics> reply) {
        long start = summaries.start();
        List<Partitioned> unusedSince = IntStream.range(0, topics.size())
                .filter(i ->
                        Contents.of(start, summaries.end(), summaries.topics().get(i), 0)
                                        .countFrom(end)
                                == 0)
                .mapToObj(topics::get)
                .toList();
        EdgeScan.start(reader, new Doubts(start, unusedSince), end, false)
                .thenAccept(edges -> reply.send(new GivenUpTopics(
                        end,
                        edges.orElse(List.of()).stream()
                                .filter(named -> named.edge().ends()[0] == start)
                                .map(NamedEdge::topic)
                                .toList())));
    }
}
