package io.weft.testing.group;

import io.weft.client.GroupListener;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Receipt;
import io.weft.client.TrimmedException;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * A member whose work runs behind its polls, and that does at random all that the manual allows. It commits positions or receipts in
 * the order in which it got them, and only once all that it was handed before them is finished or dropped.
 */
final class LaggingMember implements GroupListener {
    final App app;
    private final Scene scene;
    private final SplittableRandom random;
    private final Set<Long> finished;
    private final BiConsumer<Set<Integer>, Long> onSeek;
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private final int tasksForEachStep;
    private final int percentCommitted;
    private final boolean byReceipt;
    private Task lastCommitted;
    private int idleSteps;
    private int stuckSteps;
    private boolean running = true;
    private boolean rewound;

    /** A message to work on, if any, and what may be committed after it. */
    private static final class Task {
        Message message;
        final long position;
        final Receipt receipt;

        Task(Message message, long position, Receipt receipt) {
            this.receipt = receipt;
            this.message = message;
            this.position = position;
        }
    }

    private static final class Mishap extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    LaggingMember(
            Scene scene,
            String name,
            boolean shared,
            boolean byReceipt,
            SplittableRandom random,
            Set<Long> finished,
            BiConsumer<Set<Integer>, Long> onSeek) {
        this.scene = scene;
        this.byReceipt = byReceipt;
        this.random = random;
        this.finished = finished;
        this.onSeek = onSeek;
        tasksForEachStep = 1 + random.nextInt(4);
        percentCommitted = random.nextBoolean() ? 100 : 20;
        app = scene.app(
                        name,
                        builder -> (shared ? builder.sharedByKey() : builder)
                                .group("g")
                                .sessionTimeout(Duration.ofSeconds(1))
                                .listener(this))
                .polling(false);
        stuckSteps = random.nextInt(2) * random.nextInt(400);
        step();
    }

    void stop() {
        running = false;
    }

    /** Seeks back, and either drops the work in hand or goes on with it. */
    void rewind(long position) {
        if (app.reader.isActive() && position <= app.reader.position()) {
            app.reader.seek(app.reader.slots(), position);
            rewound = true;
            if (random.nextBoolean()) {
                tasks.clear();
                lastCommitted = null;
            }
        }
    }

    void close() {
        stop();
        app.reader.closeAsync();
    }

    @Override
    public void onAssigned(Reader reader, Set<Integer> slots) {
        mayThrow();
    }

    @Override
    public void onRevoked(Reader reader, Set<Integer> slots) {
        int choice = random.nextInt(3);
        if (choice == 0) {
            commitAll(reader);
        } else if (choice == 1) {
            drop(slots);
        }
        mayThrow();
    }

    @Override
    public void onLost(Reader reader, Set<Integer> slots) {
        drop(slots);
        mayThrow();
    }

    private void step() {
        if (!running) {
            return;
        }
        idleSteps = random.nextInt(400) == 0 ? random.nextInt(200) : idleSteps - 1;
        stuckSteps = random.nextInt(150) == 0 ? random.nextInt(300) : stuckSteps - 1;
        if (idleSteps <= 0) {
            poll();
            seekSometimes();
        }
        for (int i = 0; i < tasksForEachStep && stuckSteps <= 0 && !tasks.isEmpty(); i++) {
            work(tasks.remove());
        }
        if (lastCommitted != null && random.nextInt(30) == 0) {
            commit(lastCommitted);
        }
        scene.cluster.world().after(Duration.ofMillis(10), this::step);
    }

    private void poll() {
        Reader reader = app.reader;
        int most = 1 + random.nextInt(60);
        try {
            if (random.nextBoolean()) {
                reader.poll(Duration.ZERO, most).forEach(this::take);
            } else {
                reader.poll(Duration.ZERO, most, view -> {
                    if (random.nextInt(40) == 0) {
                        throw new Mishap();
                    }
                    take(view.toMessage());
                });
            }
        } catch (TrimmedException e) {
            reader.seek(e.start());
        } catch (Exception e) {
            if (!(e instanceof Mishap || e instanceof IOException)) {
                throw e;
            }
        }
        if (reader.isActive() && random.nextInt(20) == 0) {
            tasks.add(new Task(null, reader.position(), reader.receipt()));
        }
    }

    private void take(Message message) {
        if (!byReceipt && random.nextInt(10) == 0) {
            tasks.add(new Task(null, message.position(), null));
        }
        tasks.add(new Task(message, message.position() + 1, message.receipt()));
    }

    private void seekSometimes() {
        Reader reader = app.reader;
        int choice = random.nextInt(1_500);
        if (choice < 5) {
            reader.seek(reader.position());
        } else if (choice == 5 && reader.isActive()) {
            Set<Integer> slots = reader.slots().stream()
                    .filter(slot -> random.nextInt(8) == 0)
                    .collect(Collectors.toSet());
            long position = random.nextLong(scene.end() + 1);
            onSeek.accept(slots, position);
            reader.seek(slots, position);
        }
    }

    private void work(Task task) {
        if (task.message != null) {
            finished.add(task.message.position());
        }
        if (random.nextInt(100) < percentCommitted) {
            lastCommitted = task;
            commit(task);
        }
    }

    private void commit(Task task) {
        if (byReceipt) {
            app.reader.commitAsync(task.receipt);
            return;
        }
        try {
            app.reader.commitAsync(task.position);
        } catch (IllegalArgumentException notReachedAgain) {
            if (!rewound) {
                throw notReachedAgain;
            }
        }
    }

    private void commitAll(Reader reader) {
        tasks.stream().filter(task -> task.message != null).forEach(task -> finished.add(task.message.position()));
        tasks.clear();
        lastCommitted = null;
        reader.commitAsync();
    }

    private void drop(Set<Integer> slots) {
        tasks.stream()
                .filter(task -> task.message != null && slots.contains(task.message.slot()))
                .forEach(task -> task.message = null);
    }

    private void mayThrow() {
        if (running && random.nextInt(8) == 0) {
            LaggingMember.<RuntimeException>throwUnchecked(new IOException("the listener failed"));
        }
    }

    @SuppressWarnings("unchecked")
    static <T extends Throwable> void throwUnchecked(Throwable thrown) throws T {
        throw (T) thrown;
    }
}
