package io.weft.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class RecordsTest {
    private static final long SEGMENT = 56;
    private static final int OFFSET = 1234;

    private final Records checksums = new Records();

    @Property(tries = 200, seed = "1")
    void theChecksumOfRecordsIsThatOfTheirBytes(@ForAll @Size(max = 8) List<@IntRange(max = 20_000) Integer> lengths) {
        ByteBuf records = records(lengths);

        assertThat(checksums.crcOfRecords(records, SEGMENT, OFFSET))
                .isEqualTo(checksums.crc(records, 0, records.writerIndex()));
    }

    @Test
    void aLongPayloadThatHasChangedSinceItWasCheckedDoesNotFitIt() {
        ByteBuf records = records(List.of(100, 64 << 10));
        records.setByte(30_000, ~records.getByte(30_000));

        assertThat(checksums.crcOfRecords(records, SEGMENT, OFFSET))
                .isNotEqualTo(checksums.crc(records, 0, records.writerIndex()));
    }

    private ByteBuf records(List<Integer> lengths) {
        ByteBuf records = Unpooled.buffer();
        for (int length : lengths) {
            byte[] payload = new byte[length];
            new Random(length).nextBytes(payload);
            int at = records.writerIndex();
            records.writeZero(Records.HEADER_BYTES).writeBytes(payload);
            int crc = checksums.crc(records, at + Records.HEADER_BYTES, length);
            Records.setHeader(records, at, SEGMENT, OFFSET + at, length, crc);
        }
        return records;
    }
}
