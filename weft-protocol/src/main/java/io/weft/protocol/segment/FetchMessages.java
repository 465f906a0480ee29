package io.weft.protocol.segment;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Partitions;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Tag;
import java.util.Arrays;
import java.util.List;

/**
 * What is said on the {@code FETCH} service. All of it needs the right to read every topic.
 *
 * <p>A {@code FETCH} frame is an id (4 bytes), a segment (8), an offset (4) and a length (4). Its {@code BYTES} frame is
 * the id and then either the whole range or nothing, which means "not here". Answers come in any order, unchecked.
 *
 * <p>A {@code FETCH} frame that ends with a filter's number (4) asks for {@link Selections} instead. Further ranges of the
 * segment may follow that number, each an offset (4) and a length (4), by rising offset. The answer begins
 * with the first record, and may end early. From format 4 on the number may be -1, for the raw bytes of all the ranges.
 */
public final class FetchMessages {
    /** A connection that asks for a lane from this one on will send a {@link Push} and nothing else, so a writer's loop may serve it. */
    public static final int WHOLE_PUSH_LANES = 1 << 30;

    /** In a fetch's id: its reader is at the tail, it is paced elsewhere, or others wait for it. */
    public static final int UNPACED = 1 << 31;

    /** In a fetch's id, from release 7 on: it is a standby's. */
    public static final int OF_STANDBY = 1 << 30;

    /** Both bits: it is for a new copy. A replica before release 7 takes that for {@link #UNPACED}. */
    public static final int OF_REPAIR = UNPACED | OF_STANDBY;

    public static final int FETCH_BYTES = 20;
    public static final int PUSHED_HEADER_BYTES = 12;

    /** How many filters a session may have defined. */
    public static final int FILTERS = 16;

    /** How many ranges one fetch may have. */
    public static final int MOST_RANGES = 64;

    private FetchMessages() {}

    /** The filter's number is negative for raw bytes. {@code further} has pairs of an offset and a length. */
    static void fetch(Connection connection, int id, long segment, int offset, int length, int filter, int[] further) {
        ByteBuf frame = connection.frame(FrameType.FETCH, FETCH_BYTES + Integer.BYTES * (1 + further.length));
        frame.writeInt(id).writeLong(segment).writeInt(offset).writeInt(length);
        if (filter >= 0 || further.length > 0) {
            frame.writeInt(filter);
            Arrays.stream(further).forEach(frame::writeInt);
        }
        connection.send(frame);
    }

    /** Of some pairs of an offset and a length together. */
    static int lengthOf(int[] ranges) {
        int bytes = 0;
        for (int i = 1; i < ranges.length; i += 2) {
            bytes += ranges[i];
        }
        return bytes;
    }

    /** How much of a whole answer of raw bytes is intact, from its start. */
    static int intactPrefix(Records records, ByteBuf body, long segment, int offset, int[] further) {
        int at = body.readerIndex();
        int length = body.readableBytes() - lengthOf(further);
        int intact = records.intactPrefix(further.length == 0 ? body : body.slice(at, length), segment, offset);
        for (int i = 0, passed = length; i < further.length && intact == passed; passed += further[i + 1], i += 2) {
            intact += records.intactPrefix(body.slice(at + passed, further[i + 1]), segment, further[i]);
        }
        return intact;
    }

    /** Gives a number its filter, for the fetches that follow. A replica with no room for it closes the session. */
    @Tag(0xEDC36D33)
    public record DefineFilter(
            int number, Filter filter, @Added List<Partitions> partitions) {
        public DefineFilter {
            filter = filter.with(partitions);
        }

        public DefineFilter(int number, Filter filter) {
            this(number, filter, filter.partitions());
        }
    }

    /** Tells a replica that its bytes failed their check. It checks them itself before it does anything about it. */
    @Tag(0xB8DB7AB5)
    public record Damaged(long segment) {}

    /**
     * Asks a broker for the batches that it takes from now on, as it sends them to their replicas. Each comes in an
     * {@code APPEND} frame: a segment (8 bytes), an offset (4) and whole records, unchecked. They are not ordered yet and may never be, and
     * any may be left out. A broker that will not push closes the session.
     */
    @Tag(0x0026233A)
    public record Push() {}

    /** The same with {@link Selections} in place of records. They cover each batch whose tag may match the filter. */
    @Tag(0xB7B49FF5)
    public record PushSelected(Filter filter, @Added List<Partitions> partitions) {
        public PushSelected {
            filter = filter.with(partitions);
        }

        public PushSelected(Filter filter) {
            this(filter, filter.partitions());
        }
    }

    /** Tells a reader that it may not fetch what it asked for. */
    @Tag(0x69EDA2D5)
    public record FetchDenied(String message) {}
}
