package io.weft.core.store;

import io.micrometer.core.instrument.Timer;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.store.SegmentStore.Use;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one judge of a disk. It tells a disk that has failed from one that is full or has a bad file, by syncing a file of its own, which
 * it reads back after an error. Any loop may ask, and only {@link #test} blocks. Time is counted in ticks, so a pause of the process is not held against the disk.
 */
final class DiskHealth {
    private static final Logger LOG = LoggerFactory.getLogger(DiskHealth.class);
    private static final String FILE = "write-test";
    private static final String NEW_FILE = "create-test";
    private static final int TICKS_BETWEEN_TESTS = 10;
    private static final int TICKS_FOR_A_STALL = 4;
    private static final int TICKS_FOR_A_HANG = 60;
    private static final int MOST_FAILURES = 4;

    /** With less free space, a new file or a write may be refused for that. */
    private static final long LEAST_FREE_BYTES = 1 << 20;

    /** A test that passes leads to {@code WORKING} from any state. */
    enum State {
        UNTESTED,
        WORKING,
        FAILED
    }

    private final String name;
    private final Disk folder;
    private final DiskSpace space;
    private final MarkKeeper mark;
    private final Writes all = new Writes(null);

    /** Each lane's writes of batches are counted apart too, so that no other write hides their stall. */
    private final List<Writes> lanes = new CopyOnWriteArrayList<>();

    private volatile State state = State.UNTESTED;
    private volatile @Nullable String fault;
    private volatile boolean doubted;
    private volatile boolean hasFile;

    DiskHealth(String name, Disk folder, DiskSpace space, MarkKeeper mark) {
        this.space = space;
        this.name = name;
        this.folder = folder;
        this.mark = mark;
    }

    /** Begins to test the disk. {@code onChange} runs on the loop when the state has changed. */
    void watch(Loop loop, DiskLoops tester, Timer testTime, Runnable onChange) {
        Watch watch = new Watch(loop, tester, testTime, onChange);
        loop.every(Times.SLOW_TICK_NS, watch::tick);
        watch.startTest();
    }

    State state() {
        return state;
    }

    /** Why nothing can be stored just now, or null. Writes that wait while none ends show here long before the disk counts as failed. */
    @Nullable
    String obstacle() {
        String cause = fault;
        return cause == null && (all.areStalled() || lanes.stream().anyMatch(Writes::areStalled))
                ? "no write has ended for seconds"
                : cause;
    }

    /** Where a new lane counts its writes. */
    Writes newLane(Use use) {
        if (use != Use.BATCHES) {
            return all;
        }
        Writes lane = new Writes(all);
        lanes.add(lane);
        return lane;
    }

    /** Notes that something has failed which the whole disk may be to blame for. The next test that passes clears it. */
    void doubt() {
        doubted = true;
    }

    boolean isDoubted() {
        return doubted;
    }

    /** Throws unless the disk works. */
    void test() throws IOException {
        test(true);
    }

    private void test(boolean reads) throws IOException {
        try {
            write();
            if (reads) {
                read();
            }
        } catch (IOException e) {
            doubted = true;
            // The fault may be a bad block under that one file, so the next test takes a new one.
            forgetFile();
            throw e;
        }
        if (doubted || space.takesNoFiles()) {
            space.setTakesNoFiles(!takesANewFile());
        }
        space.measure();
        doubted = false;
        mark.keep();
    }

    private void write() throws IOException {
        boolean mayTakeSpace = !hasFile;
        try (Disk.File file = folder.open(FILE)) {
            hasFile = true;
            mayTakeSpace = true;
            file.write(0, Unpooled.wrappedBuffer(new byte[1]));
            file.sync();
        } catch (IOException e) {
            if (!mayTakeSpace || folder.freeBytes() >= LEAST_FREE_BYTES) {
                throw e;
            }
        }
    }

    private void read() throws IOException {
        try (Disk.Reader medium = folder.openUncached(FILE)) {
            medium.read(0, Unpooled.buffer(1), 1);
        } catch (FileNotFoundException e) {
            // A full disk may have had no room for it, or somebody has just deleted it.
            hasFile = false;
        }
    }

    /** Overwriting takes neither an inode nor anything of a user's quota. */
    private boolean takesANewFile() {
        try (Disk.File file = folder.open(NEW_FILE)) {
            file.write(0, Unpooled.wrappedBuffer(new byte[1]));
            return true;
        } catch (IOException e) {
            if (!space.takesNoFiles()) {
                LOG.warn(
                        "The disk of {} takes no new file, so it counts as full. Check its inodes and quota: {}",
                        name,
                        e.toString());
            }
            return false;
        } finally {
            StoreFiles.delete(folder, NEW_FILE);
        }
    }

    private void forgetFile() {
        try {
            folder.delete(FILE);
            hasFile = false;
        } catch (IOException e) {
            LOG.debug("Cannot delete the file {}: {}", FILE, e.toString());
        }
    }

    static final class Writes {
        private final AtomicLong begun = new AtomicLong();
        private final AtomicLong ended = new AtomicLong();
        private final @Nullable Writes total;

        /** How many had ended when a stall was last found. */
        private volatile long stalledAt = -1;

        private long endedAtLastTick;
        private int ticksWithoutAnEnd;

        private Writes(@Nullable Writes total) {
            this.total = total;
        }

        void onBegun() {
            begun.incrementAndGet();
            if (total != null) {
                total.onBegun();
            }
        }

        void onEnded() {
            ended.incrementAndGet();
            if (total != null) {
                total.onEnded();
            }
        }

        boolean areStalled() {
            return ended.get() == stalledAt;
        }

        void lookForStall() {
            long waited = begun.get();
            long now = ended.get();
            ticksWithoutAnEnd = waited > now && now == endedAtLastTick ? ticksWithoutAnEnd + 1 : 0;
            endedAtLastTick = now;
            if (ticksWithoutAnEnd >= TICKS_FOR_A_STALL) {
                stalledAt = now;
            }
        }
    }

    private final class Watch implements DiskLoops.Job {
        private final Loop loop;
        private final DiskLoops tester;
        private final Timer testTime;
        private final Runnable onChange;
        private boolean testing;
        private long testBeganNs;
        private int ticksSinceTestBegan;
        private int failures;

        Watch(Loop loop, DiskLoops tester, Timer testTime, Runnable onChange) {
            this.loop = loop;
            this.testTime = testTime;
            this.tester = tester;
            this.onChange = onChange;
        }

        void tick() {
            all.lookForStall();
            lanes.forEach(Writes::lookForStall);
            ticksSinceTestBegan++;
            if (testing && ticksSinceTestBegan >= TICKS_FOR_A_HANG) {
                become(
                        State.FAILED,
                        "a write has not ended for " + TICKS_FOR_A_HANG * Times.SLOW_TICK_NS / 1_000_000_000 + " s");
            } else if (!testing && (failures > 0 || doubted || ticksSinceTestBegan >= TICKS_BETWEEN_TESTS)) {
                startTest();
            }
        }

        void startTest() {
            testing = true;
            testBeganNs = loop.nowNs();
            ticksSinceTestBegan = 0;
            all.onBegun();
            tester.submit(this);
        }

        @Override
        public void run() throws IOException {
            test(doubted);
        }

        @Override
        public void onDone(@Nullable IOException failure) {
            all.onEnded();
            testing = false;
            testTime.record(loop.nowNs() - testBeganNs, TimeUnit.NANOSECONDS);
            failures = failure == null ? 0 : failures + 1;
            if (failure == null) {
                become(State.WORKING, null);
            } else if (failures >= MOST_FAILURES) {
                become(State.FAILED, failure.toString());
            }
        }

        private void become(State next, @Nullable String cause) {
            State before = state;
            fault = cause;
            state = next;
            if (next == before) {
                return;
            }
            if (cause != null) {
                LOG.error(
                        "The disk of {} has failed, so its copies count as lost until it works again: {}", name, cause);
            } else if (before != State.UNTESTED) {
                LOG.info("The disk of {} works again, so this broker checks its copies", name);
            }
            onChange.run();
        }
    }
}
