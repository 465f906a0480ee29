package io.weft.kafka.fetch;

import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.offset.PartitionExtents.Fork;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;

/**
 * Answers OffsetsForLeaderEpoch. A consumer that has read beyond the answer goes back to it, or fails if it has no policy for
 * resets. An epoch of another cluster ends at 0, since "unknown" would let the policy skip to the latest offset.
 */
public final class EpochEnds {
    private EpochEnds() {}

    public static CompletableFuture<OffsetForLeaderEpochResponseData> find(
            FetchHandler.Context context, Principal principal, OffsetForLeaderEpochRequestData request) {
        int partitions = request.topics().stream()
                .mapToInt(topic -> topic.partitions().size())
                .sum();
        return context.withMemory(partitions, () -> findNow(context, principal, request));
    }

    private static CompletableFuture<OffsetForLeaderEpochResponseData> findNow(
            FetchHandler.Context context, Principal principal, OffsetForLeaderEpochRequestData request) {
        LeaderEpochs epochs = context.epochs().get();
        OffsetForLeaderEpochResponseData response = new OffsetForLeaderEpochResponseData();
        List<Fork> forks = new ArrayList<>();
        List<EpochEndOffset> answers = new ArrayList<>();
        for (OffsetForLeaderTopic topic : request.topics()) {
            OffsetForLeaderTopicResult ofTopic = new OffsetForLeaderTopicResult().setTopic(topic.topic());
            response.topics().add(ofTopic);
            for (OffsetForLeaderPartition wanted : topic.partitions()) {
                Errors error = context.topics().check(principal, Right.READ, topic.topic(), wanted.partition());
                error = error == Errors.NONE ? epochs.check(wanted.currentLeaderEpoch()) : error;
                EpochEndOffset answer =
                        new EpochEndOffset().setPartition(wanted.partition()).setErrorCode(error.code());
                ofTopic.partitions().add(answer);
                if (error == Errors.NONE) {
                    answers.add(answer.setLeaderEpoch(Math.max(0, epochs.current())));
                    forks.add(new Fork(
                            new TopicPartition(topic.topic(), wanted.partition()),
                            epochs.sharedEnd(wanted.leaderEpoch())));
                }
            }
        }
        return context.extents().offsetsAt(principal, forks).thenApply(offsets -> {
            IntStream.range(0, answers.size()).forEach(i -> answers.get(i).setEndOffset(offsets[i]));
            return response;
        });
    }
}
