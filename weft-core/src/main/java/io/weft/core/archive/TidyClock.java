package io.weft.core.archive;

import io.netty.buffer.ByteBuf;
import io.weft.core.root.Leadership;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.WayBack;
import io.weft.core.view.Upgrade;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The clock by which tombstones age, and cleanings lie apart. Each leader advances it by its own monotonic one while a topic is kept,
 * and stores it now and then for the next. So it never runs faster than real time, whatever the time of day does.
 */
final class TidyClock implements RootPart {
    /** A job cannot know when its files will replace the old ones. So its tombstones begin to age once a leader has seen that. */
    static final long NOT_YET = Long.MAX_VALUE;

    private final ArchiveRegistry archive;
    private long storedMs;
    private @Nullable Running running;

    @Tag(0x41C4B0C1)
    record AdvanceTidyClock(long clockMs, List<Long> agingSeries) implements Request<Done>, Upgrade.Format5 {}

    TidyClock(ArchiveRegistry archive) {
        this.archive = archive;
    }

    /** For the leader's plans, and never for a command. */
    long nowMs() {
        return running == null ? storedMs : running.advance();
    }

    @Override
    public String name() {
        return "tidy-clock";
    }

    @Override
    public void register(Requests requests) {
        requests.command(AdvanceTidyClock.class, command -> {
            storedMs = Math.max(storedMs, command.clockMs);
            archive.kept.update(kept -> kept.awaitsClock() && command.agingSeries.contains(kept.series())
                    ? kept.withTimes(kept.tidied().cleaned().wallMs(), storedMs)
                    : kept);
            return new Done();
        });
    }

    /** Ages by the time of day prove nothing, so they begin again. */
    @Override
    public void onFormatRaised(int format) {
        if (format == 5) {
            archive.leases.fence(lease -> lease.task().kind() == Task.Kind.TIDY);
            archive.kept.update(kept -> kept.withTimes(0, 0));
        }
    }

    /** A clock that has gone back drops nothing early. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        out.writeLong(storedMs);
    }

    @Override
    public void load(ByteBuf in) {
        storedMs = in.readLong();
    }

    @Override
    public void lead(Leadership leadership) {
        Running own = new Running(leadership);
        running = own;
        leadership.onEnd(() -> running = null);
        leadership.every(Times.SLOW_TICK_NS, own::tick);
    }

    private final class Running {
        private final Leadership leadership;
        private long clockNs = TimeUnit.MILLISECONDS.toNanos(storedMs);
        private long sentNs = clockNs;
        private long advancedNs;

        Running(Leadership leadership) {
            this.leadership = leadership;
            this.advancedNs = leadership.loop().nowNs();
        }

        void tick() {
            long nowMs = advance();
            List<Long> aging = archive.kept.all().stream()
                    .filter(KeptTopic::awaitsClock)
                    .map(KeptTopic::series)
                    .toList();
            if (!aging.isEmpty() || clockNs - sentNs >= Times.IDLE_NS) {
                sentNs = clockNs;
                leadership.submit(new AdvanceTidyClock(nowMs, aging));
            }
        }

        /** A long gap is a pause, in which perhaps nobody could read. */
        long advance() {
            long nowNs = leadership.loop().nowNs();
            if (!archive.kept.all().isEmpty()) {
                clockNs += Math.min(nowNs - advancedNs, 2 * Times.SLOW_TICK_NS);
            }
            advancedNs = nowNs;
            return TimeUnit.NANOSECONDS.toMillis(clockNs);
        }
    }
}
