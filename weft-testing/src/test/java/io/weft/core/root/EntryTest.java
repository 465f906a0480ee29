package io.weft.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.epoch.Propose;
import io.weft.core.epoch.SliceBody;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Wire;
import io.weft.testing.formats.Entry.Command;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryTest {
    @Test
    void anEntryHasTheBytesThatArePinned() {
        SliceBody inline = new SliceBody.Inline(Unpooled.copyInt(5));
        SliceBody stored = new SliceBody.Stored(new RecordRef(9, 10, 11));
        List<Propose> slices = List.of(
                new Propose(1, 2, 3, 4, inline, 6, new long[] {7}, new int[] {8}),
                new Propose(1, 2, 4, 0, stored, 6, new long[0], new int[0]));
        byte[] body = {1, 2, 3};
        var declared = new io.weft.testing.formats.Entry(12, 13, slices, List.of(new Command(14, body)));
        ByteBuf expected = Unpooled.buffer().writeByte(1);
        Wire.write(expected, declared.getClass(), declared);
        ByteBuf proposals = Unpooled.buffer();
        slices.forEach(slice -> slice.write(proposals));

        assertThat(Entry.encode(12, 13, 2, proposals, proposals.readableBytes(), List.of(new Entry.Command(14, body))))
                .isEqualTo(ByteBufUtil.getBytes(expected));
    }
}
