package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.index.OrderedBatch;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One bucket's transactors. Each has one row among the {@link Publishers}, whose identity is its epoch. An owner and a replay change
 * them through the same methods.
 */
final class TransactorTable {
    private final Publishers publishers;
    private final IdleMarks idleMarks;
    private final Map<String, Transactor> byName = new LinkedHashMap<>(0);
    private final Int2ObjectMap<Transactor> bySlot = new Int2ObjectOpenHashMap<>(0);
    private int stagedBatches;

    @Sized
    record Saved(
            long firstEpoch,
            TransactorChange.Opened opened,
            long number,
            boolean open,
            long ageNs,
            @Nullable AbortCause aborted,
            Transactor.@Nullable LastCommit last) {}

    TransactorTable(Publishers publishers, IdleMarks idleMarks) {
        this.publishers = publishers;
        this.idleMarks = idleMarks;
    }

    boolean isEmpty() {
        return byName.isEmpty();
    }

    Collection<Transactor> all() {
        return byName.values();
    }

    int stagedBatches() {
        return stagedBatches;
    }

    @Nullable
    Transactor named(String name) {
        return byName.get(name);
    }

    /** The transactor that has this epoch now, which must exist. */
    Transactor require(long epoch) {
        Transactor transactor = bySlot.get(Buckets.slot(epoch));
        if (transactor == null || transactor.epoch() != epoch) {
            throw new IllegalStateException("a record refers to the unknown transactor " + epoch);
        }
        return transactor;
    }

    /** Whether an identity was an earlier epoch of a transactor. */
    boolean wasFenced(long id) {
        Transactor transactor = bySlot.get(Buckets.slot(id));
        return transactor != null && id >= transactor.firstEpoch && id < transactor.epoch();
    }

    /** Takes an epoch's next batch. Its outcome has no position. */
    void stage(long epoch, OrderedBatch batch) {
        Transactor transactor = require(epoch);
        publishers.append(publishers.require(epoch), batch.messages, 0);
        transactor.staged.add(batch);
        transactor.open = true;
        stagedBatches++;
    }

    /** {@code position} is that of a commit's first batch, if it has one. */
    void apply(TransactorChange change, long position) {
        if (change instanceof TransactorChange.Opened opened) {
            open(opened);
            return;
        }
        Transactor transactor = require(change.epoch());
        if (change instanceof TransactorChange.Aged aged) {
            transactor.open = true;
            transactor.recordedAgeNs = aged.ageNs();
            transactor.unrecordedAgeNs = 0;
        } else if (change instanceof TransactorChange.Committed committed) {
            int messages = transactor.staged.messages();
            transactor.last = new Transactor.LastCommit(
                    transactor.id(), messages == 0 ? Grants.LOST : position, messages, committed.groups());
            transactor.number++;
            end(transactor);
        } else if (change instanceof TransactorChange.Aborted aborted) {
            transactor.aborted = aborted.cause();
            publishers.set(publishers.require(change.epoch()), Publishers.STOPPED);
            end(transactor);
        } else if (change instanceof TransactorChange.Settled) {
            transactor.last = transactor.last == null ? null : transactor.last.settled();
        } else {
            byName.remove(transactor.opened.name());
            bySlot.remove(Buckets.slot(change.epoch()));
            idleMarks.drop(change.epoch());
            publishers.remove(publishers.require(change.epoch()));
        }
    }

    void tidy(Grants grants) {
        all().forEach(each -> each.last = each.last == null ? null : each.last.resolved(grants));
    }

    /** For a recovery: forgets the commits that may have been made from a position on, so that no group applies one. */
    void cutAt(long position) {
        for (Transactor transactor : all()) {
            Transactor.LastCommit last = transactor.last;
            if (last != null && (last.messages() == 0 || last.firstPosition() + last.messages() > position)) {
                transactor.last = null;
            }
        }
    }

    void save(ByteBuf out) {
        out.writeInt(byName.size());
        for (Transactor each : all()) {
            Wire.write(
                    out,
                    Saved.class,
                    new Saved(
                            each.firstEpoch,
                            each.opened,
                            each.number,
                            each.open,
                            each.recordedAgeNs,
                            each.aborted,
                            each.last));
            each.staged.save(out);
        }
    }

    void load(ByteBuf in) {
        for (int left = in.readInt(); left > 0; left--) {
            Saved saved = Wire.read(in, Saved.class);
            Transactor transactor = add(saved.firstEpoch, saved.opened);
            transactor.number = saved.number;
            transactor.open = saved.open;
            transactor.recordedAgeNs = saved.ageNs;
            transactor.aborted = saved.aborted;
            transactor.last = saved.last;
            transactor.staged.load(in);
            stagedBatches += transactor.staged.batches();
        }
    }

    private void open(TransactorChange.Opened opened) {
        Transactor transactor = byName.get(opened.name());
        if (transactor == null) {
            transactor = add(opened.epoch(), opened);
        } else {
            publishers.keepNewest(publishers.require(transactor.epoch()), 0);
        }
        transactor.opened = opened;
        transactor.number = 0;
        transactor.aborted = null;
        idleMarks.drop(opened.epoch());
        publishers.open(opened.epoch(), opened.principal(), Publishers.STOP_AT_LOSS | Publishers.STAGES);
    }

    private Transactor add(long firstEpoch, TransactorChange.Opened opened) {
        Transactor transactor = new Transactor(firstEpoch, opened);
        byName.put(opened.name(), transactor);
        bySlot.put(Buckets.slot(firstEpoch), transactor);
        return transactor;
    }

    private void end(Transactor transactor) {
        stagedBatches -= transactor.staged.batches();
        transactor.endTransaction();
    }
}
