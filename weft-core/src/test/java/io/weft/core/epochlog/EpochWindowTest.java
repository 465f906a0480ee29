package io.weft.core.epochlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.Proposal;
import io.weft.core.epoch.Propose;
import io.weft.core.epoch.SliceBody;
import io.weft.protocol.wire.Wire;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EpochWindowTest {
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final EpochWindow window = new EpochWindow(allocator);

    /** One in ten is larger than a block. */
    private static Epoch epoch(long number) {
        Random random = new Random(number);
        byte[] slice = new byte[random.nextInt(number % 10 == 0 ? 200_000 : 9_000)];
        random.nextBytes(slice);
        ByteBuf proposal = Unpooled.buffer();
        SliceBody body = new SliceBody.Inline(Unpooled.wrappedBuffer(slice));
        new Propose(0, 1, number, 1, body, 0, new long[0], new int[0]).write(proposal);
        ByteBuf out = Unpooled.buffer();
        Epoch.begin(out, number, number, 0, 1);
        Granted.write(out, 0, 1, new Proposal().read(proposal));
        return Epoch.read(out);
    }

    private static String hex(Epoch epoch) {
        return ByteBufUtil.hexDump(Wire.toBytes(Epoch.class, epoch));
    }

    @Test
    void keepsItsEpochsIntactAndGivesBackTheMemoryOfTheRest() {
        for (int number = 0; number < 300; number++) {
            window.add(epoch(number));
            window.dropBelow(number - 20);
            Epoch oldest = window.epochs().get(0);
            assertThat(oldest.number()).isEqualTo(Math.max(0, number - 20));
            assertThat(hex(oldest)).isEqualTo(hex(epoch(oldest.number())));
            assertThat(allocator.metric().usedDirectMemory()).isLessThan(2 * window.bytes() + (128 << 10));
        }
        window.add(epoch(1001));
        assertThat(window.epochs()).hasSize(1);
        assertThat(allocator.metric().usedDirectMemory()).isEqualTo(64 << 10);
        window.clear();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }
}
