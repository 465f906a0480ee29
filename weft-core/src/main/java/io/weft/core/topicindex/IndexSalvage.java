package io.weft.core.topicindex;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.catalog.SurvivingCopies;
import io.weft.core.host.Steps;
import io.weft.core.topicindex.IndexMessages.CopySample;
import io.weft.core.topicindex.IndexMessages.SampleCopy;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Sized;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The topic index's part of a recovery's plan. It takes lost samples at the log's start from the memory of running indexers, and bounds
 * how many messages each bucket's new counts will lack. It is used on the loop of its {@link SurvivingCopies}.
 */
public final class IndexSalvage {
    private final SurvivingCopies surviving;
    private final SortedMap<Integer, RecordRef> firstSamples;
    private final long[] givenUp = new long[Topics.BUCKETS];
    private final List<RecordRef> lost = new ArrayList<>();
    private final List<byte[]> copies = new ArrayList<>();

    /** @param givenUp for each bucket, the most messages that it loses */
    @Sized
    public record Mend(long[] givenUp, List<Moved> samples) {}

    /** A lost sample that has been stored again. */
    @Sized
    public record Moved(RecordRef from, RecordRef to) {}

    /** It takes what {@link TopicIndex#firstSamples} gives. */
    public IndexSalvage(SurvivingCopies surviving, SortedMap<Integer, RecordRef> firstSamples) {
        this.surviving = surviving;
        this.firstSamples = firstSamples;
    }

    /** With an empty header, the messages may be of any topic. */
    public void onLost(DigestHeader header, long messages) {
        if (header.isKnown() && header.hasOneTopic()) {
            givenUp[Topics.bucket(header.topic())] += messages;
        } else {
            long bits = header.isKnown() ? header.topicBits() : -1;
            Arrays.setAll(
                    givenUp, bucket -> givenUp[bucket] + ((bits & DigestHeader.bitOf(bucket)) == 0 ? 0 : messages));
        }
    }

    /** It fails if a running indexer does not answer. */
    public CompletableFuture<Void> findSamples() {
        Sessions sessions = new Sessions(surviving.cluster().loop(), new Routes());
        List<Map.Entry<Integer, RecordRef>> wanted = firstSamples.entrySet().stream()
                .filter(first -> surviving.lacking().lacks(first.getValue()))
                .toList();
        return Steps.forEach(
                        surviving.cluster().loop(), wanted, first -> copy(sessions, first.getKey(), first.getValue()))
                .whenComplete((done, thrown) -> sessions.close());
    }

    public List<byte[]> unstored() {
        return copies;
    }

    /** It takes the places of the {@link #unstored} samples. */
    public Mend mendWith(List<RecordRef> stored) {
        return new Mend(
                givenUp,
                IntStream.range(0, lost.size())
                        .mapToObj(i -> new Moved(lost.get(i), stored.get(i)))
                        .toList());
    }

    private CompletableFuture<Void> copy(Sessions sessions, int bucket, RecordRef ref) {
        ClusterView view = surviving.cluster().view();
        ShardInfo shard = view.shardOf(bucket);
        Member owner = shard == null ? null : view.members().get(shard.node());
        if (owner == null || !owner.up()) {
            return completedFuture(null);
        }
        CompletableFuture<SampleCopy> reply = new CompletableFuture<>();
        sessions.to(new Endpoint(owner.address(), Service.TOPIC_INDEX))
                .call(new CopySample(ref), Times.LONG_CALL_NS, reply::complete, Steps.failing(reply));
        return reply.thenAccept(copy -> {
            if (copy.payload().length > 0) {
                lost.add(ref);
                copies.add(copy.payload());
            }
        });
    }
}
