package io.weft.cli.bench;

import io.weft.cli.check.Outcome;
import io.weft.cli.check.Promise;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A log in a list, which can be made to misbehave from its tenth batch on. */
final class MemoryDriver implements Driver {
    enum Flaw {
        NONE,
        FLIPS_A_BIT,
        ORDERS_TWICE,
        HIDES_A_MESSAGE,
        ENDS_A_PUBLISHER,
        REFUSES_EVERYTHING,
        NEVER_ANSWERS,
        STALLS_AND_ANSWERS_IN_WAVES,
        STOPS_DELIVERING,
        TRIMS_UNREAD_MESSAGES
    }

    private record Entry(int tag, byte[] key, byte[] value) {}

    private static final int FLAWED_BATCH = 10;
    private static final int FIRST_KEPT = 2000;

    private final Flaw flaw;
    private final List<Entry> log = new ArrayList<>();
    private int batches;
    private final List<Runnable> wave = new ArrayList<>();
    int opened;
    /** Who sent each batch. */
    final List<Sender> senders = new CopyOnWriteArrayList<>();

    final List<String> crashed = new CopyOnWriteArrayList<>();

    MemoryDriver(Flaw flaw) {
        this.flaw = flaw;
    }

    private synchronized boolean append(List<Entry> batch, Answers answers) {
        if (batches >= FLAWED_BATCH && (flaw == Flaw.REFUSES_EVERYTHING || flaw == Flaw.NEVER_ANSWERS)) {
            return flaw == Flaw.NEVER_ANSWERS;
        }
        Flaw now = batches++ == FLAWED_BATCH ? flaw : Flaw.NONE;
        int position = log.size();
        log.addAll(batch);
        if (now == Flaw.FLIPS_A_BIT) {
            batch.get(0).value[batch.get(0).value.length - 1] ^= 1;
        } else if (now == Flaw.ORDERS_TWICE) {
            log.addAll(batch);
        }
        if (now == Flaw.STALLS_AND_ANSWERS_IN_WAVES) {
            new CompletableFuture<>()
                    .completeOnTimeout(now, 1, TimeUnit.SECONDS)
                    .join();
        }
        int messages = batch.size();
        Outcome outcome = now == Flaw.ENDS_A_PUBLISHER ? Outcome.UNKNOWN : Outcome.ACKNOWLEDGED;
        wave.add(() -> answers.onOutcome(messages, outcome, position));
        if (flaw != Flaw.STALLS_AND_ANSWERS_IN_WAVES || batches % FLAWED_BATCH == 0) {
            wave.forEach(Runnable::run);
            wave.clear();
        }
        return true;
    }

    private synchronized List<Entry> from(int position) {
        return flaw == Flaw.STOPS_DELIVERING && batches > FLAWED_BATCH
                ? List.of()
                : new ArrayList<>(log.subList(position, log.size()));
    }

    @Override
    public synchronized CompletableFuture<Sender> openSender() {
        opened++;
        return CompletableFuture.completedFuture(new Sender() {
            private final List<Entry> batch = new ArrayList<>();
            private boolean ended;

            @Override
            public void add(int tag, byte[] key, byte[] value, int length) {
                batch.add(new Entry(tag, key == null ? null : key.clone(), Arrays.copyOf(value, length)));
            }

            @Override
            public boolean trySend(Answers answers) {
                if (ended) {
                    answers.onOutcome(batch.size(), Outcome.UNKNOWN, -1);
                } else if (!append(batch, (messages, outcome, position) -> {
                    ended = outcome == Outcome.UNKNOWN;
                    answers.onOutcome(messages, outcome, position);
                })) {
                    return false;
                }
                senders.add(this);
                batch.clear();
                return true;
            }

            @Override
            public void close() {
                ended = true;
            }
        });
    }

    @Override
    public Source openSource(Subscription subscription, int member) {
        return new Source() {
            private int next;

            @Override
            public long from() {
                return 0;
            }

            @Override
            public void poll(Duration timeout, Deliveries deliveries) {
                for (Entry entry : MemoryDriver.this.from(next)) {
                    if (flaw == Flaw.TRIMS_UNREAD_MESSAGES && next < FIRST_KEPT) {
                        if (++next == FIRST_KEPT) {
                            deliveries.onTrimmed(FIRST_KEPT, FIRST_KEPT);
                        }
                        continue;
                    }
                    if ((subscription.tags() >>> entry.tag % Long.SIZE & 1) != 0
                            && next % subscription.members() == member
                            && !(flaw == Flaw.HIDES_A_MESSAGE && next == FLAWED_BATCH)) {
                        ByteBuffer key = entry.key == null ? null : ByteBuffer.wrap(entry.key);
                        deliveries.onMessage(next, (Mix.TOPIC_PREFIX + entry.tag), key, ByteBuffer.wrap(entry.value));
                    }
                    next++;
                }
                LockSupport.parkNanos(1_000_000);
            }

            @Override
            public long position() {
                return next;
            }

            @Override
            public long behind() {
                return end() - next;
            }

            @Override
            public long end() {
                return MemoryDriver.this.end().getAsLong();
            }

            @Override
            public void crash() {
                crashed.add(subscription.index() + "." + member);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public String name() {
        return "memory";
    }

    @Override
    public Set<Promise> waived() {
        return Set.of();
    }

    @Override
    public synchronized OptionalLong end() {
        return OptionalLong.of(log.size());
    }

    @Override
    public OptionalDouble heldShare() {
        return OptionalDouble.empty();
    }

    @Override
    public void close() {}
}
