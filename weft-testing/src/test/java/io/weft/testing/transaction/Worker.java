package io.weft.testing.transaction;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Transaction;
import io.weft.client.TransactionAbortedException;
import io.weft.client.Transactor;
import io.weft.client.TransactorBuilder;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.testing.sim.SimMachine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * A process of a {@link WorkerPoolSimulation}. For each input it publishes one message to each of two topics, with the input's position
 * and its transaction's number. It has one call under way at most, and begins anew after a crash or any failure but an abort.
 */
final class Worker {
    static final List<String> OUTPUTS = List.of("left", "right");

    private final WorkerPoolSimulation pool;
    private final String name;
    private final SplittableRandom random;
    private CompletableFuture<Runnable> call;
    private Transactor transactor;
    private Reader reader;
    private Transaction transaction;
    private int number;

    Worker(WorkerPoolSimulation pool, String name) {
        this.pool = pool;
        this.name = name;
        this.random = pool.random.split();
    }

    SimMachine machine() {
        return pool.cluster.clientMachine(name);
    }

    void crash() {
        machine().kill();
        call = null;
        reader = null;
        transaction = null;
    }

    void tick() {
        if (call != null) {
            if (call.isDone()) {
                Runnable next = call.join();
                call = null;
                next.run();
            }
        } else if (reader == null) {
            open();
        } else if (transaction == null) {
            List<Message> inputs = poll();
            if (!inputs.isEmpty()) {
                when(transactor.beginAsync(reader), begun -> {
                    transaction = begun;
                    number = pool.begin();
                    work(inputs);
                });
            }
        } else if (random.nextInt(4) == 0) {
            work(poll());
        } else if (random.nextInt(4) == 0) {
            end();
        }
    }

    private void open() {
        Weft weft = pool.cluster.client(name);
        Duration patience = Duration.ofMillis(random.nextBoolean() ? 30_000 : 200 + random.nextInt(1_000));
        TransactorBuilder builder = weft.transactor(name)
                .batchBytes(1 << random.nextInt(5, 16))
                .timeout(Duration.ofMillis(random.nextInt(4) == 0 ? 500 : 60_000))
                .deliveryTimeout(patience)
                .giveUpTimeout(patience);
        when(builder.openAsync(), opened -> {
            transactor = opened;
            ReaderBuilder member = weft.reader().topics("in").group("pool").sharedByKey();
            when(member.sessionTimeout(Duration.ofSeconds(1)).openAsync(), joined -> reader = joined);
        });
    }

    private List<Message> poll() {
        try {
            return reader.poll(Duration.ZERO, 1 + random.nextInt(50));
        } catch (WeftException e) {
            onFailure(e);
            return List.of();
        }
    }

    private void work(List<Message> inputs) {
        try {
            for (Message input : inputs) {
                byte[] value = ByteBuffer.allocate(200)
                        .putLong(input.position())
                        .putInt(number)
                        .array();
                OUTPUTS.forEach(topic -> transaction.publish(topic, input.key(), value));
            }
        } catch (TransactionAbortedException e) {
            end();
        }
    }

    private void end() {
        Transaction ending = transaction;
        int ended = number;
        transaction = null;
        if (random.nextInt(10) == 0) {
            pool.aborted.add(ended);
            when(ending.abortAsync(), done -> {});
        } else {
            when(ending.commitAsync(), run -> pool.committed.put(ended, run));
        }
    }

    private void onFailure(Throwable cause) {
        if (cause instanceof TransactionAbortedException) {
            pool.aborted.add(number);
        } else if (cause instanceof WeftException) {
            crash();
        } else {
            throw new AssertionError(name + " has failed: " + cause, cause);
        }
    }

    private <T> void when(CompletableFuture<T> answer, Consumer<T> then) {
        call = answer.handle((value, thrown) -> () -> {
            if (thrown == null) {
                then.accept(value);
            } else {
                onFailure(thrown instanceof CompletionException ? thrown.getCause() : thrown);
            }
        });
    }
}
