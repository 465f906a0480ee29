package io.weft.core.shard;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Transactor} has besides while one of Kafka's producers has its name. It lasts for one epoch. Only its {@link
 * TransactorTable} changes the durable part.
 *
 * <p>Each partition that it writes is a stream, with a row among the {@link Publishers}. Kafka's sequences go on through commits and
 * aborts, and a stream's count is the next of them.
 */
final class KafkaProducer {
    /** A row, an object, and its entries in the tables. */
    private static final int STREAM_BYTES = 320;

    final TransactorChange.ProducerEpoch named;

    /** The open transaction's. */
    final Set<String> groups = new LinkedHashSet<>(0);

    final LongSet tickets = new LongLinkedOpenHashSet(0);
    boolean begun;
    long aborts;

    /** The last epoch of this producer id in which the cluster aborted a transaction, whose commit may yet be asked for, or -1. */
    int overruledIn = -1;

    final ParkedStreams parked = new ParkedStreams();

    final LateOffsets offsets = new LateOffsets();

    /** Soft state: the last transaction that this owner has seen begin, and when. */
    long beganIn = -1;

    long beganNs;

    /** Soft state: when this owner last aborted a transaction at the producer's request, if it has. */
    long abortedNs = Long.MIN_VALUE;

    private Map<String, Stream> byPartition = new LinkedHashMap<>(0);
    private Int2ObjectMap<Stream> bySlot = new Int2ObjectOpenHashMap<>(0);
    private int streamBytes;

    static final class Stream {
        final String partition;
        long identity;

        /** Its count when that identity began. */
        long before;

        /** The last transaction that it had messages in, and how many. */
        long number;

        int staged;
        boolean idleSinceAbort;

        @Nullable
        Unproven unproven;

        /** The last transaction to which the producer has added the partition. It is kept only while that is unused since an abort. */
        long addedIn = -1;

        Stream(String partition) {
            this.partition = partition;
        }

        int stagedIn(long transaction) {
            return number == transaction ? staged : 0;
        }

        long sequence(Publishers rows) {
            return before + rows.next(rows.require(identity));
        }
    }

    /**
     * A stream's first batch in a transaction, if that may be a {@linkplain LateBatches late one}.
     *
     * @param rewound whether the stream was moved to its sequence, or to that of its last transaction's first
     */
    @Sized
    record Unproven(long transaction, int sequence, long digest, boolean rewound) {}

    @Sized
    record SavedStream(
            String partition,
            long identity,
            long before,
            long number,
            int staged,
            boolean idleSinceAbort,
            @Added @Nullable Unproven unproven,
            @Added long addedIn) {}

    /** @param soundFrom the epoch after the last that was overruled. Release 0.6 did not say */
    @Sized
    record Saved(
            List<SavedStream> streams,
            List<String> groups,
            long[] tickets,
            boolean begun,
            long aborts,
            boolean overruled,
            @Added List<LateOffsets.Unproven> unprovenOffsets,
            @Added int soundFrom,
            @Added List<ParkedStreams.OfTopic> parked) {}

    KafkaProducer(TransactorChange.ProducerEpoch named) {
        this.named = named;
    }

    static int streamBytes(String partition) {
        return STREAM_BYTES + partition.length();
    }

    int memoryBytes() {
        return streamBytes + parked.memoryBytes() + tickets.size() * Transactor.BATCH_BYTES;
    }

    Collection<Stream> streams() {
        return byPartition.values();
    }

    @Nullable
    Stream stream(String partition) {
        return byPartition.get(partition);
    }

    /** The stream that has or had an identity. */
    @Nullable
    Stream stream(long identity) {
        return bySlot.get(Buckets.slot(identity));
    }

    Stream open(String partition, long identity, long before) {
        Stream stream = byPartition.get(partition);
        if (stream == null) {
            stream = new Stream(partition);
            stream.idleSinceAbort = parked.isIdleSinceAbort(partition);
            byPartition.put(partition, stream);
            bySlot.put(Buckets.slot(identity), stream);
            streamBytes += streamBytes(partition);
        }
        stream.identity = identity;
        stream.before = before;
        return stream;
    }

    /** Their rows must still exist. */
    void parkStreams(Publishers rows) {
        parked.add(streams(), rows);
        byPartition = new LinkedHashMap<>(0);
        bySlot = new Int2ObjectOpenHashMap<>(0);
        streamBytes = 0;
    }

    Saved save() {
        List<SavedStream> streams = streams().stream()
                .map(each -> new SavedStream(
                        each.partition,
                        each.identity,
                        each.before,
                        each.number,
                        each.staged,
                        each.idleSinceAbort,
                        each.unproven,
                        each.addedIn))
                .toList();
        return new Saved(
                streams,
                List.copyOf(groups),
                tickets.toLongArray(),
                begun,
                aborts,
                overruledIn >= 0,
                offsets.save(),
                overruledIn + 1,
                parked.all());
    }

    void load(Saved saved) {
        for (SavedStream each : saved.streams) {
            Stream stream = open(each.partition, each.identity, each.before);
            stream.number = each.number;
            stream.staged = each.staged;
            stream.idleSinceAbort = each.idleSinceAbort;
            stream.unproven = each.unproven;
            stream.addedIn = each.addedIn;
        }
        groups.addAll(saved.groups);
        LongStream.of(saved.tickets).forEach(tickets::add);
        begun = saved.begun;
        aborts = saved.aborts;
        saved.unprovenOffsets.forEach(each -> offsets.setUnproven(each.group(), each.digest()));
        int lastKnown = saved.soundFrom > 0 ? saved.soundFrom - 1 : named.epoch();
        overruledIn = saved.overruled ? lastKnown : -1;
        saved.parked.forEach(parked::put);
    }
}
