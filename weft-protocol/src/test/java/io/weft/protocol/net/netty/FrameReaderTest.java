package io.weft.protocol.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
    @Property(tries = 200)
    void retainedFramesKeepTheirBytesHoweverTheStreamIsCut(@ForAll long seed) {
        Random random = new Random(seed);
        List<byte[]> sent = new ArrayList<>();
        ByteBuf stream = Unpooled.buffer();
        for (int i = 0; i < 40; i++) {
            byte[] body = new byte[random.nextInt(1 << random.nextInt(19))];
            random.nextBytes(body);
            sent.add(body);
            stream.writeInt(body.length + 1)
                    .writeByte(FrameType.BYTES.ordinal())
                    .writeBytes(body);
        }
        List<ByteBuf> kept = new ArrayList<>();
        Slab slab = new Slab();
        FrameReader reader = new FrameReader(
                slab, (type, body) -> kept.add(random.nextBoolean() ? body.retainedSlice() : body.copy()));
        while (stream.isReadable()) {
            ByteBuf target = reader.target();
            int most = Math.min(target.writableBytes(), stream.readableBytes());
            reader.feed(target.writeBytes(stream, Math.min(most, 1 + random.nextInt(1 << random.nextInt(20)))));
            target.release();
        }
        slab.release();
        assertThat(kept).hasSameSizeAs(sent);
        for (int i = 0; i < sent.size(); i++) {
            assertThat(Arrays.mismatch(ByteBufUtil.getBytes(kept.get(i)), sent.get(i)))
                    .isEqualTo(-1);
            kept.get(i).release();
        }
    }

    @Test
    void eachBatchOfTheUsualSizeTakesOneRead() {
        int bodyBytes = 66 << 10;
        List<Integer> sizes = new ArrayList<>();
        Slab slab = new Slab();
        FrameReader reader = new FrameReader(slab, (type, body) -> sizes.add(body.readableBytes()));
        for (int i = 0; i < 3; i++) {
            ByteBuf target = reader.target();
            assertThat(target.writableBytes()).isGreaterThan(Connection.HEADER_BYTES + bodyBytes);
            reader.feed(target.writeInt(bodyBytes + 1)
                    .writeByte(FrameType.BYTES.ordinal())
                    .writeZero(bodyBytes));
            target.release();
        }
        slab.release();
        assertThat(sizes).containsExactly(bodyBytes, bodyBytes, bodyBytes);
    }

    @Test
    void announcingALargeFrameAllocatesLittle() {
        FrameReader reader = new FrameReader(new Slab(), (type, body) -> true);
        reader.feed(Unpooled.buffer().writeInt(Connection.MAX_FRAME_BYTES).writeByte(FrameType.BYTES.ordinal()));
        ByteBuf target = reader.target();
        assertThat(target.capacity()).isLessThanOrEqualTo(64 << 10);
        target.release();
        reader.end();
        assertThat(target.refCnt()).isZero();
    }
}
