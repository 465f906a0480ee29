package io.weft.kafka.offset;

import io.weft.kafka.common.Futures;
import io.weft.kafka.offset.PartitionExtents.Query;
import io.weft.protocol.net.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;

/**
 * Gives the batches of one produce request in a transaction their offsets: each partition's end, plus what the transaction has there before
 * the batch. That is exact if nobody else writes to the partition until the commit, and is never too high.
 */
public final class StagedOffsets {
    private final List<Query> queries = new ArrayList<>();
    private final List<PartitionProduceResponse> answers = new ArrayList<>();

    private volatile boolean isAnyStaged;

    /** The partition must exist. */
    public void add(String topic, PartitionProduceResponse answer) {
        queries.add(Query.ofEnd(new TopicPartition(topic, answer.index())));
        answers.add(answer);
    }

    /** Once they are numbered. */
    public boolean isAnyStaged() {
        return isAnyStaged;
    }

    /** It asks at once, while the batches are being staged. Each then has that second part as its offset. The result never fails. */
    public <T> CompletableFuture<T> number(PartitionExtents extents, Principal user, CompletableFuture<T> staged) {
        return extents.find(user, queries)
                .handle((ends, thrown) -> staged.thenApply(response -> {
                    for (int i = 0; i < answers.size(); i++) {
                        PartitionProduceResponse answer = answers.get(i);
                        isAnyStaged |= answer.errorCode() == Errors.NONE.code();
                        if (answer.errorCode() == Errors.NONE.code() && thrown == null) {
                            answer.setBaseOffset(ends.get(i).highest() + answer.baseOffset());
                        } else if (answer.errorCode() == Errors.NONE.code()) {
                            answer.setBaseOffset(-1)
                                    .setErrorCode(Errors.REQUEST_TIMED_OUT.code())
                                    .setErrorMessage("the batch is staged, and its partition's end is not known yet: "
                                            + Futures.cause(thrown).getMessage());
                        }
                    }
                    return response;
                }))
                .thenCompose(numbered -> numbered);
    }
}
