package io.weft.core.consensus;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.time.Times;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a starting node's log and roster. A read error may pass, so it reads again until it has all, or the node has got a log
 * elsewhere. After the first few tries the node goes on meanwhile. Its log counts as lost only if the same blocks keep failing while
 * the disk gives those behind them. Otherwise it is unknown, and a cold start waits for it.
 */
final class HoldingsReader {
    private static final Logger LOG = LoggerFactory.getLogger(HoldingsReader.class);

    /** They take about six seconds. */
    private static final int FIRST_TRIES = 6;

    private final RaftContext context;
    private final Counter damagedLogs;
    private final Consumer<Holdings> onRead;
    private final Consumer<Holdings> onReadAgain;
    private final Supplier<@Nullable Restart> restart;
    private final Backoff pauses = new Backoff(Times.RETRY_NS, 2 * Times.LONG_RETRY_NS);
    private BitSet lastBadBlocks = new BitSet();

    /** {@code onRead} begins the node's restart, and {@code onReadAgain} another. */
    HoldingsReader(
            RaftContext context,
            MeterRegistry metrics,
            Consumer<Holdings> onRead,
            Consumer<Holdings> onReadAgain,
            Supplier<@Nullable Restart> restart) {
        this.context = context;
        this.damagedLogs = metrics.counter("weft.root.damaged.logs");
        this.onRead = onRead;
        this.onReadAgain = onReadAgain;
        this.restart = restart;
    }

    void start() {
        readFirst(FIRST_TRIES);
    }

    private record Reading(LogFile.Found log, boolean isUnknown, RosterFile.Found roster) {
        boolean isWhole() {
            return !log.isUnread() && !roster.isUnread();
        }

        Holdings holdings() {
            return new Holdings(
                    log.image(), log.image() == null || log.damaged() || !isWhole(), isUnknown, roster.roster());
        }
    }

    private void read(Consumer<Reading> onDone) {
        context.store().read(log -> {
            boolean isUnknown =
                    log.isUnread() && !(log.isEndRead() && log.badBlocks().equals(lastBadBlocks));
            lastBadBlocks = log.badBlocks();
            context.store().readRoster(roster -> onDone.accept(new Reading(log, isUnknown, roster)));
        });
    }

    private void readFirst(int tries) {
        read(reading -> {
            if (!reading.isWhole() && tries > 1) {
                context.loop().schedule(pauses.nextNs(), () -> readFirst(tries - 1));
                return;
            }
            if (reading.isUnknown) {
                LOG.warn("Reads of the root's log fail. Unless the other voters have a leader, they wait for this one");
            } else if (reading.log.damaged()) {
                LOG.warn("The root's log on this node is damaged. It will be restored from the other voters");
                damagedLogs.increment();
            }
            begin(reading, onRead);
        });
    }

    private void begin(Reading reading, Consumer<Holdings> beginner) {
        beginner.accept(reading.holdings());
        if (!reading.isWhole()) {
            readAgain(Objects.requireNonNull(restart.get()), reading.isUnknown);
        }
    }

    private void readAgain(Restart waiting, boolean wasUnknown) {
        context.loop().schedule(pauses.nextNs(), () -> {
            if (restart.get() == waiting) {
                read(reading -> {
                    if (reading.isWhole() || (wasUnknown && !reading.isUnknown)) {
                        waiting.giveWayTo(() -> begin(reading, onReadAgain));
                    } else {
                        readAgain(waiting, wasUnknown);
                    }
                });
            }
        });
    }
}
