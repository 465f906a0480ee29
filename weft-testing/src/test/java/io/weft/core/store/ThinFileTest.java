package io.weft.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.store.SegmentStore.Use;
import io.weft.protocol.index.Fillers;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An imported copy gives back every byte that it got, and its fillers take no room. */
class ThinFileTest {
    private static final long SEGMENT = 8;

    private final LoneStore lone = new LoneStore(1, "1MiB");
    private final Random random = new Random(1);
    private final ByteBuf all = Unpooled.buffer();
    private int keptBytes;

    @ParameterizedTest
    @CsvSource({"20000, 100, 95", "9000, 100, 50", "2048, 100, 100", "40, 200000, 50", "500, 3000, 0"})
    void anyRangeReadsAsItWasWritten(int records, int mostBytes, int deadPercent) {
        lone.start();
        store(records, mostBytes, deadPercent);
        lone.restart();

        lone.run(() -> {
            assertThat(lone.store.isWhole(SEGMENT, all.writerIndex())).isTrue();
            assertThat(new Records().intactPrefix(read(0, all.writerIndex()), SEGMENT, 0))
                    .isEqualTo(all.writerIndex());
            for (int i = 0; i < 200; i++) {
                int from = random.nextInt(all.writerIndex());
                int length = 1 + random.nextInt(1 << random.nextInt(20));
                assertThat(read(from, length)).isEqualTo(all.slice(from, Math.min(length, all.writerIndex() - from)));
            }
        });
        assertThat(StoredCopies.fileBytes(lone.disk, List.of(SEGMENT)))
                .isBetween((long) keptBytes, keptBytes + 3L * records + 200);
    }

    @Test
    void aFileThatHasLostItsEndIsNotWhole() {
        lone.start();
        store(100, 100, 50);

        lone.run(() -> {
            try (Disk.File file = lone.folder().openExisting(lone.files(".thin").get(0))) {
                file.truncate(file.size() - 1);
            }
            assertThat(lone.store.isWhole(SEGMENT, all.writerIndex())).isFalse();
            assertThat(read(0, 100).readableBytes()).isZero();
        });
    }

    private void store(int records, int mostBytes, int deadPercent) {
        lone.run(() -> {
            SegmentStore.Import copy = lone.store.beginImport(SEGMENT, Use.REPAIR);
            for (int left = records, written = 0; left > 0; left--) {
                add(20 + random.nextInt(mostBytes), random.nextInt(100) < deadPercent);
                if (left == 1 || random.nextInt(300) == 0) {
                    copy.write(written, all.duplicate().readerIndex(written));
                    written = all.writerIndex();
                }
            }
            copy.finish(all.writerIndex());
        });
    }

    private void add(int length, boolean isDead) {
        int offset = all.writerIndex();
        if (isDead) {
            Fillers.addPart(all, SEGMENT, offset, length, 0, length);
            return;
        }
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        int payloadBytes = length - Records.HEADER_BYTES;
        int crc = new Records().crc(all.writeBytes(bytes), offset + Records.HEADER_BYTES, payloadBytes);
        Records.setHeader(all, offset, SEGMENT, offset, payloadBytes, crc);
        keptBytes += length;
    }

    private ByteBuf read(int from, int length) throws IOException {
        ByteBuf into = Unpooled.buffer(length);
        try (Disk.Reader reader = lone.store.readMedium(SEGMENT)) {
            reader.read(from, into, length);
        }
        return into;
    }
}
