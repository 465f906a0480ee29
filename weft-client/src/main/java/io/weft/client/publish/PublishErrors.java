package io.weft.client.publish;

import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.KeyedBatches;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Failure.Code;

/** What an application is told about a batch that got no position. */
final class PublishErrors {
    static final Failure SILENCE = new Failure(Failure.Code.UNREACHABLE, "it does not answer");
    static final Failure STOPPED = new Failure(
            Code.FENCED, "an earlier batch was lost, and this publisher stops at a loss: open a new one and resume");
    static final Failure CLOSED = new Failure(Code.INVALID, "this publisher has been closed");

    private PublishErrors() {}

    static Failure timedOut(long timeoutNs, String trouble) {
        return new Failure(
                Code.UNAVAILABLE,
                "it was not ordered within the delivery timeout of " + timeoutNs / 1_000_000 + " ms" + trouble
                        + ": check `weft status`, then send it again");
    }

    static Failure unanswered(String trouble) {
        return new Failure(
                Code.UNREACHABLE,
                "the cluster did not answer" + trouble + ": check `weft status`, then open a new publisher");
    }

    /** For a code that ends the publisher. */
    static Failure ending(byte code, long value, String name) {
        return switch (code) {
            case Outcomes.FENCED ->
                new Failure(Code.FENCED, "another publisher has opened the name '" + name + "': stop this one");
            case Outcomes.ABORTED -> AbortCause.failureOf(value);
            case Outcomes.UNKNOWN ->
                new Failure(Code.NOT_FOUND, "the cluster has expired or deleted this publisher: open a new one");
            default ->
                new Failure(
                        Code.INVALID,
                        "the cluster takes this publisher for another user's, or has its messages in other batches: open a new one");
        };
    }

    /** For a broker's lasting refusal. */
    static Failure refusal(byte code, long value, Batch batch) {
        return switch (code) {
            case BrokerOutcomes.DENIED ->
                new Failure(
                        Code.DENIED,
                        "no right to publish to '" + topic(batch, value) + "': use credentials that have it");
            case BrokerOutcomes.TOO_LARGE ->
                new Failure(
                        Code.INVALID,
                        "the brokers take batches of up to " + value + " bytes: send less, or raise batch.max.bytes");
            case BrokerOutcomes.TOO_MANY_TOPICS ->
                new Failure(
                        Code.FULL,
                        "no room for the new topic '" + topic(batch, value)
                                + "': run `weft topics delete --empty`, or raise topics.max or the user's quota"
                                + " unless the table of topics is full");
            case BrokerOutcomes.WRONG_KIND_OF_TOPIC ->
                new Failure(
                        Code.INVALID,
                        "the topic '" + topic(batch, value)
                                + "' is conditional: use publishIf, or --if-unchanged-since");
            case BrokerOutcomes.DISKS_FULL ->
                new Failure(
                        Code.FULL, "the brokers' disks are full: run `weft admin trim`, set retention, or add brokers");
            case BrokerOutcomes.MALFORMED ->
                new Failure(Code.INVALID, "the batch was damaged in this program's memory: send its messages again");
            default ->
                new Failure(Code.INVALID, "a broker refused the batch with code " + code + ": upgrade the client");
        };
    }

    /** The same for a conditional batch. */
    static Failure keyedRefusal(byte code, long value, Batch batch) {
        return switch (code) {
            case BrokerOutcomes.DENIED ->
                new Failure(
                        Code.DENIED,
                        "a condition takes the rights to publish to '" + topic(batch, 0)
                                + "' and to read it: use credentials that have both");
            case BrokerOutcomes.WRONG_KIND_OF_TOPIC -> KeyedBatches.noTopic(topic(batch, 0));
            default -> refusal(code, value, batch);
        };
    }

    private static String topic(Batch batch, long number) {
        BatchReader reader = new BatchReader().wrap(batch.bytes, 0, batch.bytes.readableBytes());
        return reader.topicName(Math.floorMod(number, reader.topicCount()));
    }
}
