package io.weft.kafka;

import io.weft.client.WeftException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;

/** Answers a request that failed as a whole. Each code is one on which the main clients all do what is meant. */
final class Refusals {
    private static final short FIRST_WITH_STORAGE_ERROR = 4;

    private Refusals() {}

    /** Null if the connection must close instead. If the cluster cannot be asked, the client is told to retry. */
    static @Nullable ApiMessage of(AbstractRequest request, Throwable cause) {
        if (cause instanceof WeftException && request.apiKey() == ApiKeys.LIST_OFFSETS) {
            // librdkafka can take a refused earliest offset for the latest. After a close it asks for both again.
            return null;
        }
        Throwable told = cause instanceof WeftException ? retried(request).exception(cause.getMessage()) : cause;
        if (told instanceof InvalidCommitOffsetSizeException && request.apiKey() != ApiKeys.OFFSET_COMMIT) {
            // The group has no room. Java's client and kafkajs would end a member that hears of it in this way.
            told = Errors.COORDINATOR_NOT_AVAILABLE.exception();
        }
        AbstractResponse response = told instanceof ApiException && !(request instanceof MetadataRequest)
                ? request.getErrorResponse(told)
                : null;
        if (response == null) {
            return null;
        } else if (response.data() instanceof FindCoordinatorResponseData find) {
            find.setErrorMessage(told.getMessage());
        } else if (response.data() instanceof ConsumerGroupHeartbeatResponseData heartbeat) {
            heartbeat.setErrorMessage(told.getMessage());
        }
        return response.data();
    }

    static ProduceResponseData ofLateSend(AbstractRequest request) {
        Throwable late = Errors.REQUEST_TIMED_OUT.exception("not stored within the request's timeout. It still may be");
        return (ProduceResponseData) request.getErrorResponse(late).data();
    }

    /** Replaces a code that the request's version does not know, by the one that Kafka's brokers give it. */
    static ProduceResponseData forVersion(ProduceResponseData response, short version) {
        if (version < FIRST_WITH_STORAGE_ERROR) {
            response.responses().stream()
                    .flatMap(topic -> topic.partitionResponses().stream())
                    .filter(partition -> partition.errorCode() == Errors.KAFKA_STORAGE_ERROR.code())
                    .forEach(partition -> partition.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code()));
        }
        return response;
    }

    private static Errors retried(AbstractRequest request) {
        return switch (request.apiKey()) {
            case FETCH, OFFSET_FOR_LEADER_EPOCH, DESCRIBE_PRODUCERS -> Errors.NOT_LEADER_OR_FOLLOWER;
            case OFFSET_COMMIT,
                    TXN_OFFSET_COMMIT,
                    OFFSET_DELETE,
                    LIST_GROUPS,
                    LIST_TRANSACTIONS,
                    DESCRIBE_TRANSACTIONS -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
            default -> Errors.REQUEST_TIMED_OUT;
        };
    }

    static boolean hasAny(ProduceResponseData response) {
        return response.responses().stream()
                .flatMap(topic -> topic.partitionResponses().stream())
                .anyMatch(partition -> partition.errorCode() != 0);
    }
}
