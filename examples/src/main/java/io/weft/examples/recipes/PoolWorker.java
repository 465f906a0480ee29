package io.weft.examples.recipes;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Transaction;
import io.weft.client.TransactionAbortedException;
import io.weft.client.Transactor;
import io.weft.client.Weft;
import java.time.Duration;
import java.util.List;

/**
 * One of any number of workers that share the keys of {@code orders}, and publish one assignment for each order, exactly once. Start each
 * as {@code PoolWorker SERVERS NAME} with a name of its own, and again if it exits.
 */
public final class PoolWorker {
    private PoolWorker() {}

    public static void main(String[] args) {
        try (Weft weft = Weft.connect(args[0]);
                Transactor worker = weft.transactor(args[1]).open();
                Reader reader = weft.reader()
                        .topics("orders")
                        .group("assigners")
                        .sharedByKey()
                        .open()) {
            while (true) {
                List<Message> orders = reader.poll(Duration.ofSeconds(1));
                try (Transaction transaction = worker.begin(reader)) {
                    orders.forEach(order -> transaction.publish("assignments", order.key(), order.value()));
                    transaction.commit();
                } catch (TransactionAbortedException e) {
                    // Nothing has happened. These orders come again, here or at the worker that has their keys now.
                    System.err.println(e.getMessage());
                }
            }
        }
    }
}
