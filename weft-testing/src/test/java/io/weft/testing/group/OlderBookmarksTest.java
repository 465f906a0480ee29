package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.Bookmark;
import io.weft.client.Reader;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader of release 0.5 has got a key's value at position 0, and its bookmark passes over the tombstone at 1. */
class OlderBookmarksTest extends OnKeptLog {
    private static final Offset[] OF_TOMBSTONE = {mark("/files", 4), mark("t/tombstones", 3)};
    private static final Offset[] OF_FLOOR = {mark("t/1", 2), mark("/stray", 2)};

    @Sized
    record Marks(List<Offset> marks) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsToldOnceIfThatLayInAnotherPartition(boolean isHidden) {
        deleteAKey(3, isHidden);
        log.trimAll();
        Reader reader = open(reader("t").from(bookmark(isHidden ? OF_FLOOR : OF_TOMBSTONE)));

        Got got = take(reader);
        got.assertTold();
        reader.seek(got.told().start());
        take(reader).assertIs(List.of(2L));
    }

    @Test
    void whileTheLogHasAHiddenOneItGetsThat() {
        deleteAKey(3, true);

        assertThat(read(reader("t").from(bookmark(OF_FLOOR))).positions()).containsExactly(1L, 2L);
    }

    @Test
    void withOnePartitionItCannotHaveGotTheValue() {
        deleteAKey(1, false);
        log.trimAll();

        read(reader("t").from(bookmark(OF_TOMBSTONE))).assertIs(List.of(2L));
    }

    private void deleteAKey(int partitions, boolean hidesTombstone) {
        String keptMs = hidesTombstone ? "86400000" : "1000";
        await(log.weft
                .admin()
                .topics()
                .create("t", partitions, Map.of("compact", "true", "delete.retention.ms", keptMs)));
        log.send("t", 0, "key", 10);
        log.send("t", 1, "key", 0);
        log.send("t", 2, "last", 10);
        run(1);
        if (hidesTombstone) {
            hide("t", 0, 2);
        }
        run(60);
    }

    private static Offset mark(String name, long position) {
        return new Offset("#passed:" + name, position, "");
    }

    private static Bookmark bookmark(Offset... marks) {
        ByteBuf out = Unpooled.buffer();
        Wire.write(out, Marks.class, new Marks(List.of(marks)));
        return Bookmark.parse("1." + Base64.getUrlEncoder().withoutPadding().encodeToString(ByteBufUtil.getBytes(out)));
    }
}
