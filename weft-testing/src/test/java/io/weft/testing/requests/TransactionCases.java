package io.weft.testing.requests;

import static io.weft.testing.requests.Operator.GROUP;

import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Transaction;
import io.weft.client.Transactor;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.transaction.HoldOffsets;
import io.weft.protocol.transaction.PrepareCommit;
import io.weft.protocol.transaction.ProducerMessages;
import io.weft.protocol.transaction.ProducerMessages.CheckProducer;
import io.weft.protocol.transaction.ProducerMessages.Claim;
import io.weft.protocol.transaction.ProducerMessages.EndProducerTransaction;
import io.weft.protocol.transaction.ProducerMessages.EnlistOffsets;
import io.weft.protocol.transaction.ProducerMessages.InitProducer;
import io.weft.protocol.transaction.ProducerMessages.ListProducers;
import io.weft.protocol.transaction.ProducerMessages.OpenStream;
import io.weft.protocol.transaction.ProducerMessages.ProducerState;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.transaction.TransactionMessages.AbortTransaction;
import io.weft.protocol.transaction.TransactionMessages.EndTransaction;
import io.weft.protocol.transaction.TransactionMessages.OpenTransactor;
import io.weft.testing.requests.LateCopiesTest.Case;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The cases of {@link LateCopiesTest} for transactions, Weft's and Kafka's. */
final class TransactionCases {
    private static final String NAME = "gateway";
    private static final String KAFKA_GROUP = "copiers";

    private TransactionCases() {}

    static List<Case> all() {
        return List.of(ofWeft(), ofKafka());
    }

    private static Case ofWeft() {
        return new Case(
                "a commit and two aborts, then a reset and the name's next transaction",
                List.of(OpenTransactor.class, PrepareCommit.class, EndTransaction.class, AbortTransaction.class),
                o -> {
                    Transactor transactor = openTransactor(o);
                    Reader member = o.member(ReaderBuilder::fromEnd);
                    o.await(stage(o, transactor.beginAsync(member)).commitAsync());
                    o.await(stage(o, transactor.beginAsync()).abortAsync());
                    stage(o, transactor.beginAsync());
                    o.await(o.admin.transactions().abort(NAME));
                    o.await(member.closeAsync());
                },
                o -> {
                    o.await(o.groups.resetAsync(GROUP, 10));
                    stage(o, openTransactor(o).beginAsync());
                });
    }

    private static Case ofKafka() {
        return new Case(
                "a Kafka producer's commit and abort, then its next transaction",
                List.of(
                        InitProducer.class,
                        CheckProducer.class,
                        OpenStream.class,
                        EnlistOffsets.class,
                        HoldOffsets.class,
                        EndProducerTransaction.class),
                o -> {
                    Claim unopened = new Claim(NAME, 0, ProducerMessages.NO_PRODUCER, -1);
                    ProducerState first = o.ask(new InitProducer(unopened, 0, 1, 0, 3_600_000));
                    o.ask(new CheckProducer(producer(o), true, 0, List.of("orders/0"), ""));
                    o.ask(new OpenStream(producer(o), "orders/0", 0, -1, null));
                    o.await(o.groups.commitOffsetsAsync(KAFKA_GROUP, 1, Map.of()));
                    hold(o, first.current(), 2);
                    o.ask(new EndProducerTransaction(producer(o), true, 0, true, true));
                    o.ask(new EndProducerTransaction(producer(o), false, 1, true, true));
                },
                o -> hold(
                        o,
                        o.ask(new CheckProducer(producer(o), false, 0, List.of(), ""))
                                .current(),
                        3));
    }

    private static Claim producer(Operator o) {
        return o.ask(new ListProducers(Buckets.ofName(NAME), NAME, false, ""))
                .producers()
                .get(0)
                .claim();
    }

    /** The number serves as the fence, the ticket and the offset. */
    private static void hold(Operator o, TransactionId transaction, long number) {
        o.ask(new EnlistOffsets(producer(o), transaction.number(), KAFKA_GROUP, number, 0));
        List<GroupMessages.Offset> offsets = List.of(new GroupMessages.Offset("orders/0", number, ""));
        o.ask(new HoldOffsets(KAFKA_GROUP, number, List.of(new HoldOffsets.Held(transaction, 0, number, offsets))));
    }

    private static Transactor openTransactor(Operator o) {
        return o.await(o.weft.transactor(NAME).timeout(Duration.ofHours(1)).openAsync());
    }

    private static Transaction stage(Operator o, CompletableFuture<Transaction> begun) {
        Transaction transaction = o.await(begun);
        transaction.publish("orders", new byte[1]);
        o.run(1);
        return transaction;
    }
}
