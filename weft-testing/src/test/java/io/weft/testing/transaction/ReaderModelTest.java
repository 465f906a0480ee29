package io.weft.testing.transaction;

import static io.weft.testing.transaction.Desk.bytes;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Receipt;
import io.weft.client.Transaction;
import io.weft.client.TransactionAbortedException;
import io.weft.client.Transactor;
import io.weft.client.WeftException;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Makes a transactional reader's calls in random orders. The model is two sets of positions: the unread, and the uncommitted. */
class ReaderModelTest {
    private static final int INPUT = 60;
    private static final int STEPS = 150;

    private final List<String> calls = new ArrayList<>();
    private final List<String> output = new ArrayList<>();
    private final List<String> staged = new ArrayList<>();
    private SortedSet<Long> unread = where(position -> true);
    private SortedSet<Long> uncommitted = where(position -> true);

    private Random random;
    private Desk desk;
    private Reader reader;
    private Transactor transactor;
    private List<Message> input;
    private Transaction open;
    private CompletableFuture<?> aborting = completedFuture(null);

    /** Whether the next begin has to ask the cluster. */
    private boolean needsEpoch;

    /** One that no seek, abort or commit has followed, and what was unread then. */
    private Receipt receipt;

    private SortedSet<Long> unreadAtReceipt;

    /** A seek to this has a meaning of its own. */
    private long told = -1;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("weft.reader.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itReturnsAndCommitsWhatTheModelDoes(int seed) {
        start(seed);
        for (int step = 0; step < STEPS; step++) {
            switch (random.nextInt(10)) {
                case 0, 1, 2 -> poll(1 + random.nextInt(8));
                case 3 -> seek();
                case 4 -> takeReceipt();
                case 5 -> look();
                default -> {
                    if (open == null) {
                        beginOrCommitPlainly();
                    } else {
                        end();
                    }
                }
            }
        }
        poll(INPUT);
        assertThat(reader.isFinished()).isTrue();
        assertThat(Desk.texts(desk.log(INPUT))).isEqualTo(output);
    }

    private void start(int seed) {
        random = new Random(seed);
        desk = new Desk(new SimCluster(seed, 1)).start();
        desk.await(desk.weft.admin().topics().create("guarded", 1, Map.of("conditional", "true")));
        desk.publish(
                "in", IntStream.range(0, INPUT).mapToObj(i -> "key" + i % 7).toList());
        input = desk.log(0);
        transactor = desk.await(desk.weft
                .transactor("t")
                .timeout(Duration.ofHours(1))
                .deliveryTimeout(Duration.ofSeconds(3))
                .openAsync());
        reader = desk.await(desk.weft
                .reader()
                .topics("in")
                .group("g")
                .sharedByKey()
                .until(INPUT)
                .sessionTimeout(Duration.ofMinutes(5))
                .openAsync());
    }

    private void poll(int most) {
        calls.add("poll " + most);
        List<Long> expected = unread.stream().limit(most).toList();
        List<Long> got = new ArrayList<>();
        for (int turn = 0; turn < 1_000 && got.size() < most && !reader.isFinished(); turn++) {
            reader.poll(Duration.ZERO, most - got.size()).forEach(message -> got.add(message.position()));
            desk.run(10);
        }
        assertThat(got).as("%s", calls).isEqualTo(expected);
        got.forEach(unread::remove);
    }

    private void seek() {
        long to = random.nextInt(INPUT);
        int slot = input.get(random.nextInt(INPUT)).slot();
        int kind = to == told ? 0 : random.nextInt(3);
        calls.add("seek of kind " + kind + " to " + to);
        switch (kind) {
            case 0 -> reader.seek(Set.of(slot), to);
            case 1 -> reader.seek(to);
            default -> reader.seekToKept(to);
        }
        SortedSet<Long> before = unread;
        unread = where(position -> kind > 0 || slotOf(position) == slot ? position >= to : before.contains(position));
        receipt = null;
    }

    private void takeReceipt() {
        calls.add("receipt");
        receipt = reader.receipt();
        unreadAtReceipt = new TreeSet<>(unread);
    }

    /** Each of these must know of an abort by itself. */
    private void look() {
        int kind = random.nextInt(5);
        calls.add("look " + kind);
        long reached = switch (kind) {
            case 0 -> reader.isFinished() ? INPUT : 0;
            case 1 -> reader.hasCaughtUp(INPUT) ? INPUT : 0;
            case 2 -> reader.bookmark().position();
            case 3 -> reader.receipt().position();
            default -> reader.position();
        };
        told = reader.position();
        assertThat(unread.headSet(reached)).as("%s", calls).isEmpty();
    }

    private void beginOrCommitPlainly() {
        desk.await(aborting);
        if (random.nextInt(5) == 0) {
            calls.add("plain commit");
            desk.await(reader.commitAsync());
            onCommitted(unread);
        } else if (needsEpoch && random.nextInt(3) == 0) {
            calls.add("failed begin");
            var network = desk.cluster.world().network();
            network.partition(desk.cluster.machines(), List.of(desk.cluster.clientMachine("app")));
            assertThatThrownBy(() -> desk.await(transactor.beginAsync(reader)))
                    .hasCauseExactlyInstanceOf(WeftException.class);
            network.heal();
            desk.run(10_000);
        } else {
            calls.add("begin");
            open = desk.await(transactor.beginAsync(reader));
            needsEpoch = false;
            staged.add("of call " + calls.size());
            open.publish("out", bytes(staged.get(0)));
        }
    }

    private void end() {
        int kind = random.nextInt(8);
        calls.add("end of kind " + kind);
        switch (kind) {
            case 0 -> abort(transaction -> desk.await(transaction.abortAsync()));
            case 1 -> abort(transaction -> aborting = transaction.abortAsync());
            case 2 -> abort(this::commitAfterAnAdminsAbort);
            case 3 -> abort(this::publishUntilRefused);
            default -> {
                boolean partly = receipt != null && random.nextBoolean();
                desk.await(partly ? open.commitAsync(receipt) : open.commitAsync());
                output.addAll(staged);
                onCommitted(partly ? unreadAtReceipt : unread);
            }
        }
        open = null;
        staged.clear();
    }

    private void abort(Consumer<Transaction> way) {
        unread = new TreeSet<>(uncommitted);
        way.accept(open);
        receipt = null;
        needsEpoch = true;
        checkGroup();
    }

    private void commitAfterAnAdminsAbort(Transaction transaction) {
        desk.run(1_000);
        desk.await(desk.weft.admin().transactions().abort("t"));
        desk.assertAborted(transaction.commitAsync(), "admin");
    }

    private void publishUntilRefused(Transaction transaction) {
        transaction.publish("guarded", bytes("key"), bytes("refused"));
        desk.run(1_000);
        assertThatThrownBy(() -> transaction.publish("out", bytes("late")))
                .isInstanceOf(TransactionAbortedException.class);
        look();
        assertThatThrownBy(() -> reader.poll(Duration.ZERO)).isInstanceOf(TransactionAbortedException.class);
        desk.await(transaction.abortAsync());
    }

    private void onCommitted(SortedSet<Long> left) {
        uncommitted = new TreeSet<>(left);
        receipt = null;
        checkGroup();
    }

    private void checkGroup() {
        if (aborting.isDone()) {
            long[] positions = desk.cluster.ask(1, new DescribeGroup("g")).positions();
            assertThat(where(position -> position >= positions[slotOf(position)]))
                    .as("%s", calls)
                    .isEqualTo(uncommitted);
        }
    }

    private int slotOf(long position) {
        return input.get((int) position).slot();
    }

    private static SortedSet<Long> where(LongPredicate test) {
        return LongStream.range(0, INPUT).filter(test).boxed().collect(toCollection(TreeSet::new));
    }
}
