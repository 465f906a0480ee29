package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.index.OrderedBatch;
import io.weft.protocol.net.Principal;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.ProducerMessages.Staged;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One bucket's transactors. Each has one row among the {@link Publishers}, whose identity is its epoch, and a Kafka producer's has one more for each stream. An owner and a replay change
 * them through the same methods.
 */
final class TransactorTable {
    final OverruledIds overruled = new OverruledIds();

    private final Publishers publishers;
    private final IdleMarks idleMarks;
    private final Map<String, Transactor> byName = new LinkedHashMap<>(0);
    private final Int2ObjectMap<Transactor> bySlot = new Int2ObjectOpenHashMap<>(0);
    private int stagedBatches;
    private int streams;

    @Sized
    record Saved(
            long firstEpoch,
            TransactorChange.Opened opened,
            long number,
            boolean open,
            long ageNs,
            @Nullable AbortCause aborted,
            Transactor.@Nullable LastCommit last,
            @Added KafkaProducer.@Nullable Saved producer,
            @Added List<EndedEpochs.Ended> endedEpochs) {}

    TransactorTable(Publishers publishers, IdleMarks idleMarks) {
        this.publishers = publishers;
        this.idleMarks = idleMarks;
    }

    boolean isEmpty() {
        return byName.isEmpty() && overruled.doubtedUpTo == 0;
    }

    Collection<Transactor> all() {
        return byName.values();
    }

    int stagedBatches() {
        return stagedBatches;
    }

    int streams() {
        return streams;
    }

    /** The transactor whose own row or stream has this identity now, which must exist. */
    Transactor ownerOf(long identity) {
        return Objects.requireNonNull(bySlot.get(Buckets.slot(identity)), () -> "no transactor has " + identity);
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

    /** Takes an identity's next batch. Its outcome has no position, and in its place what the batch's sender is told. */
    long stage(long identity, OrderedBatch batch) {
        Transactor transactor = ownerOf(identity);
        KafkaProducer.Stream stream = transactor.producer == null ? null : transactor.producer.stream(identity);
        long told = 0;
        if (stream != null) {
            int before = stream.stagedIn(transactor.number);
            told = new Staged(transactor.staged.batches(), before).value();
            stream.number = transactor.number;
            stream.staged = before + batch.messages;
            stream.idleSinceAbort = false;
        }
        publishers.append(publishers.require(identity), batch.messages, told);
        transactor.staged.add(batch);
        transactor.open = true;
        stagedBatches++;
        return told;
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
            long[] tickets = transactor.producer == null ? new long[0] : transactor.producer.tickets.toLongArray();
            transactor.last = new Transactor.LastCommit(
                    transactor.id(), messages == 0 ? Grants.LOST : position, messages, committed.groups(), tickets);
            transactor.number++;
            end(transactor);
        } else if (change instanceof TransactorChange.Aborted aborted) {
            abort(transactor, aborted.cause());
        } else if (change instanceof TransactorChange.Settled) {
            transactor.last = transactor.last == null ? null : transactor.last.settled();
        } else if (change instanceof TransactorChange.Forgotten forgotten) {
            replaceProducer(transactor, null, forgotten.keepsEpoch());
            byName.remove(transactor.opened.name());
            removeRow(change.epoch());
        } else {
            apply(change, transactor, transactor.requireProducer());
        }
    }

    void tidy(Grants grants) {
        all().forEach(each -> each.last = each.last == null ? null : each.last.resolved(grants));
        all().forEach(each -> each.endedEpochs.resolve(grants));
    }

    /** For a recovery: forgets the commits that may have been made from a position on, so that no group applies one. */
    void cutAt(long position) {
        for (Transactor transactor : all()) {
            transactor.endedEpochs.clear();
            Transactor.LastCommit last = transactor.last;
            if (last != null && (last.messages() == 0 || last.firstPosition() + last.messages() > position)) {
                transactor.last = null;
            }
        }
    }

    void save(ByteBuf out) {
        out.writeLong(overruled.doubtedUpTo).writeInt(byName.size());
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
                            each.last,
                            each.producer == null ? null : each.producer.save(),
                            each.endedEpochs.all()));
            each.staged.save(out);
        }
    }

    void load(ByteBuf in) {
        overruled.doubt(in.readLong());
        for (int left = in.readInt(); left > 0; left--) {
            Saved saved = Wire.read(in, Saved.class);
            Transactor transactor = add(saved.firstEpoch, saved.opened);
            transactor.number = saved.number;
            transactor.open = saved.open;
            transactor.recordedAgeNs = saved.ageNs;
            transactor.aborted = saved.aborted;
            transactor.last = saved.last;
            saved.endedEpochs.forEach(transactor.endedEpochs::add);
            if (saved.producer != null) {
                KafkaProducer producer = new KafkaProducer(Objects.requireNonNull(saved.opened.producer()));
                producer.load(saved.producer);
                producer.streams().forEach(stream -> bySlot.put(Buckets.slot(stream.identity), transactor));
                streams += producer.streams().size();
                transactor.producer = producer;
            }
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
            transactor.endedEpochs.addCurrent(transactor);
        }
        replaceProducer(transactor, opened.producer(), false);
        transactor.opened = opened;
        transactor.number = 0;
        transactor.aborted = null;
        idleMarks.drop(opened.epoch());
        publishers.open(opened.epoch(), opened.principal(), Publishers.STOP_AT_LOSS | Publishers.STAGES);
    }

    private void apply(TransactorChange change, Transactor transactor, KafkaProducer producer) {
        if (change instanceof TransactorChange.StreamOpened opened) {
            KafkaProducer.Stream earlier = producer.stream(opened.partition());
            if (earlier == null) {
                bySlot.put(Buckets.slot(opened.identity()), transactor);
                streams++;
            } else {
                publishers.keepNewest(publishers.require(earlier.identity), 0);
            }
            producer.open(opened.partition(), opened.identity(), opened.sequence()).unproven = opened.unproven();
            idleMarks.drop(opened.identity());
            publishers.open(opened.identity(), Principal.TRUSTED.id(), Publishers.STOP_AT_LOSS | Publishers.STAGES);
        } else if (change instanceof TransactorChange.StreamsParked) {
            Collection<KafkaProducer.Stream> parked = producer.streams();
            producer.parkStreams(publishers);
            parked.forEach(stream -> removeRow(stream.identity));
            streams -= parked.size();
        } else if (change instanceof TransactorChange.PartitionsAdded added) {
            added.partitions()
                    .forEach(name -> Objects.requireNonNull(producer.stream(name)).addedIn = transactor.number);
        } else if (change instanceof TransactorChange.Begun) {
            producer.begun = true;
        } else if (change instanceof TransactorChange.Enlisted enlisted) {
            producer.groups.add(enlisted.group());
            producer.tickets.add(enlisted.ticket());
            producer.offsets.setUnproven(enlisted.group(), enlisted.unproven());
            transactor.open = true;
        } else {
            producer.aborts++;
            transactor.aborted = null;
            transactor.number++;
        }
    }

    /** No identity that could stage for the transaction stages for another. */
    private void abort(Transactor transactor, AbortCause cause) {
        transactor.aborted = cause;
        publishers.set(publishers.require(transactor.epoch()), Publishers.STOPPED);
        if (transactor.producer != null) {
            if (cause != AbortCause.ASKED) {
                transactor.producer.overruledIn = transactor.producer.named.epoch();
            }
            transactor.producer.parked.onAbort();
            for (KafkaProducer.Stream stream : transactor.producer.streams()) {
                publishers.set(publishers.require(stream.identity), Publishers.STOPPED);
                stream.idleSinceAbort = true;
            }
        }
        end(transactor);
    }

    private void replaceProducer(
            Transactor transactor, TransactorChange.@Nullable ProducerEpoch next, boolean keepsEpoch) {
        KafkaProducer earlier = transactor.producer;
        KafkaProducer later = next == null ? null : new KafkaProducer(next);
        transactor.producer = later;
        if (earlier != null) {
            earlier.streams().forEach(stream -> removeRow(stream.identity));
            streams -= earlier.streams().size();
            if (later != null && later.named.producerId() == earlier.named.producerId()) {
                later.overruledIn = earlier.overruledIn;
            } else if (earlier.overruledIn >= 0 && keepsEpoch) {
                overruled.add(earlier.named.producerId(), earlier.overruledIn);
            } else if (earlier.overruledIn >= 0) {
                overruled.doubt(earlier.named.producerId());
            }
        }
    }

    private void removeRow(long identity) {
        bySlot.remove(Buckets.slot(identity));
        idleMarks.drop(identity);
        publishers.remove(publishers.require(identity));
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
