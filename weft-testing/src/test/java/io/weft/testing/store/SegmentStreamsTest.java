package io.weft.testing.store;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.weft.core.store.SegmentFiles;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.RequestWindow;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.segment.SegmentStreams;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One segment on three brokers, none of which repairs anything. */
class SegmentStreamsTest implements SegmentStreams.Sink {
    private final StoreRig rig = new StoreRig(1, 2, 3, "segment.bytes", "64MiB");
    private final MemoryShare memory = MemoryBudget.unlimited().share(MemoryUse.DISK_READS);
    private final List<Failure> failures = new ArrayList<>();
    private List<RecordRef> records;
    private long segment;
    private int reached;

    @ParameterizedTest
    @ValueSource(ints = {0, 20_000, 300_000})
    void givesEveryRecordThatSomeReplicaHasIntact(int recordBytes) {
        fill(recordBytes);
        Random random = new Random(recordBytes);
        for (RecordRef record : records) {
            int good = 1 + random.nextInt(3);
            if (random.nextInt(4) == 0) {
                rig.ids().stream()
                        .filter(node -> node != good)
                        .forEach(node -> damage(
                                node,
                                record.offset()
                                        + random.nextInt(
                                                random.nextBoolean() ? Records.HEADER_BYTES : record.length())));
            }
        }

        read();

        assertThat(failures).isEmpty();
    }

    @Test
    void goesOnWithoutAReplicaThatFreezes() {
        fill(100_000);
        rig.machine(2).pause();

        read();

        assertThat(failures).isEmpty();
    }

    @Test
    void failsAtARecordThatIsDamagedEverywhere() {
        fill(20_000);
        RecordRef lost = records.get(records.size() / 2);
        rig.ids().forEach(node -> damage(node, lost.offset() + 100));

        read();

        assertThat(failures).hasSize(1);
        assertThat(reached).isEqualTo(lost.offset());
    }

    @Override
    public void onRecords(int offset, ByteBuf run, Runnable onStored) {
        assertThat(offset).isEqualTo(reached);
        assertThat(new Records().intactPrefix(run, segment, offset)).isEqualTo(run.readableBytes());
        reached += run.readableBytes();
        run.release();
        onStored.run();
    }

    @Override
    public void onFailure(Failure failure) {
        failures.add(failure);
    }

    private void fill(int recordBytes) {
        rig.extraRecordBytes = recordBytes;
        StoreRig.Load load = rig.new Load(1);
        rig.run(recordBytes == 0 ? 2000 : 200);
        load.finish();
        rig.awaitWhole();
        segment = rig.log.get(0).ref().segment();
        records = rig.log.stream()
                .map(StoreRig.Ordered::ref)
                .filter(ref -> ref.segment() == segment)
                .toList();
        assertThat(records).hasSizeGreaterThan(20);
    }

    private void damage(int node, int offset) {
        rig.machine(node).disk().flipBit("data/segments/" + segment + ".segment", SegmentFiles.HEADER_BYTES + offset);
    }

    /** The first half is asked for first. */
    private void read() {
        int end = records.stream().mapToInt(RecordRef::end).max().orElseThrow();
        Loop loop = rig.world.machine("reader:1").newLoop();
        List<String> addresses =
                rig.ids().stream().map(node -> rig.machine(node).address()).toList();
        rig.rootAnswers = false;
        loop.execute(() -> {
            Fetcher fetcher = new Fetcher(
                    loop,
                    (locate, onReply, onFailure) -> loop.execute(() -> onReply.accept(new Locate.Replicas(addresses))));
            SegmentStreams.Stream stream = new SegmentStreams(
                            loop,
                            fetcher.unpaced(),
                            new RequestWindow(memory, 8 << 20),
                            SegmentStreams.Pace.NONE,
                            Times.LONG_CALL_NS)
                    .open(segment, 0, records.get(records.size() / 2).offset(), this);
            loop.schedule(1_000_000, () -> stream.extendTo(end));
        });
        rig.world.runUntil("the stream has ended", ofMinutes(1), () -> reached == end || !failures.isEmpty());
        rig.run(1000);
        assertThat(memory.usedBytes()).isZero();
    }
}
