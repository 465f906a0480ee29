package io.weft.client;

import io.netty.buffer.ByteBuf;
import io.weft.client.read.AssignedSlots;
import io.weft.client.read.ReadChunk;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Body;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Header;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.record.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks through the messages of one chunk after another, on the application's thread, and is the view of each. */
final class Cursor implements MessageView {
    private static final int BATCHES_AHEAD = 32;

    /** Of the current message. */
    int earlierDeliveries = Receipt.UNCOUNTED;

    private final BatchReader batch = new BatchReader();
    private final BufferView keyView = new BufferView();
    private final BufferView valueView = new BufferView();
    private final AssignedSlots owned;
    private @Nullable ReadChunk chunk;
    private @Nullable Body body;
    private Filter filter = Filter.ALL;
    private byte @Nullable [] onlyKey;
    private int nextBatch;
    private int bufferNumber;
    private long batchPosition;
    private int messages;
    private int message;

    /** The position of the current message, or else the end of the last chunk. */
    private long position;

    /** Keeps the compiler from dropping the reads ahead. */
    @SuppressWarnings("UnusedVariable")
    private int sink;

    Cursor(AssignedSlots owned) {
        this.owned = owned;
    }

    /** Chunks may hold messages that a reader does not want. A null key stands for all. */
    void use(Filter wanted, byte @Nullable [] key) {
        onlyKey = key;
        filter = wanted;
    }

    /** Drops the chunk at hand. The next one must begin at the given position. */
    void reset(long newPosition) {
        if (chunk != null) {
            batch.dropExpanded();
            keyView.expanded = null;
            valueView.expanded = null;
            chunk.release();
            chunk = null;
        }
        position = newPosition;
        body = null;
    }

    /** Takes over the next chunk, once {@link #find} has returned false. */
    void begin(ReadChunk next) {
        if (next.firstPosition() != position) {
            throw new IllegalStateException("expected position " + position + " but got " + next.firstPosition());
        }
        keyView.begin(next);
        valueView.begin(next);
        chunk = next;
        nextBatch = 0;
        messages = 0;
        message = 0;
    }

    /** Rests on the first wanted message that has not been passed, or returns false if the chunk has no more. */
    boolean find() {
        for (ReadChunk current = chunk; current != null; current = chunk) {
            if (message < messages) {
                long at = batchPosition + batch.place(message);
                if (at >= current.endPosition()) {
                    reset(current.endPosition());
                } else if (at >= position
                        && filter.slots().has(Slots.ofRouting(routing()))
                        && filter.wants(topic())
                        && (current.survivors() == null || current.survivors().admit(topic(), at))
                        && (onlyKey == null
                                || Arrays.equals(onlyKey, batch.body(message).key()))) {
                    position = at;
                    return true;
                } else {
                    message++;
                }
            } else if (nextBatch < current.batches()) {
                if (nextBatch % BATCHES_AHEAD == 0) {
                    sink = current.touch(nextBatch, BATCHES_AHEAD);
                }
                batch.wrap(current.buffer(nextBatch), current.index(nextBatch), current.length(nextBatch));
                bufferNumber = current.bufferNumber(nextBatch);
                keyView.expanded = null;
                valueView.expanded = null;
                batchPosition = current.position(nextBatch++);
                messages = batch.messages();
                message = 0;
            } else {
                reset(current.endPosition());
            }
        }
        return false;
    }

    /** Moves beyond the current message. */
    void pass() {
        message++;
        position++;
        body = null;
    }

    int bodyBytes() {
        return batch.bodyBytes(message);
    }

    /** The batch of which this is the first message, if it is whole. */
    @Nullable
    BatchReader begunBatch() {
        return message == 0 && !batch.isSelection() ? batch : null;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public String topic() {
        return batch.topic(message);
    }

    @Override
    public @Nullable ByteBuffer key() {
        return keyView.of(body().bytes(), body().keyIndex(), body().keyLength());
    }

    @Override
    public @Nullable ByteBuffer value() {
        return valueView.of(body().bytes(), body().valueIndex(), body().valueLength());
    }

    @Override
    public int valueLength() {
        return body().valueLength();
    }

    @Override
    public List<Header> headers() {
        return body().headers();
    }

    @Override
    public long timestamp() {
        return body().timestampMs();
    }

    @Override
    public long publisher() {
        return batch.publisher();
    }

    @Override
    public long sequence() {
        return batch.firstSequence() + batch.place(message);
    }

    @Override
    public int routing() {
        return batch.routing(message);
    }

    @Override
    public int partition() {
        return batch.isPinned(message) ? batch.partitioning(message) : Publisher.BY_ROUTING;
    }

    @Override
    public boolean isReadable() {
        return body != null || batch.body(message).isReadable();
    }

    @Override
    public Receipt receipt() {
        return new Receipt(owned.pass(), position + 1, earlierDeliveries);
    }

    @Override
    public Message toMessage() {
        return new Message(
                position,
                topic(),
                body().key(),
                body().value(),
                headers(),
                timestamp(),
                publisher(),
                routing(),
                partition(),
                receipt());
    }

    private Body body() {
        if (body == null) {
            Body parsed = batch.body(message);
            if (!parsed.isReadable()) {
                throw unreadable();
            }
            body = parsed;
        }
        return body;
    }

    /** It names the whole run, since a batch that cannot be expanded has no readable message. */
    private UnreadableException unreadable() {
        int count = 1;
        while (message + count < messages
                && batch.place(message + count) == batch.place(message) + count
                && !batch.body(message + count).isReadable()) {
            count++;
        }
        return new UnreadableException(topic(), position, position + count);
    }

    /** One {@link ByteBuffer} over each of the chunk's buffers, made when first needed, since batches alternate among them. */
    private final class BufferView {
        private @Nullable ByteBuffer[] views = new ByteBuffer[0];
        private @Nullable ByteBuffer expanded;

        void begin(ReadChunk next) {
            views = new ByteBuffer[next.buffers()];
        }

        @Nullable
        ByteBuffer of(ByteBuf bytes, int index, int length) {
            if (length < 0) {
                return null;
            }
            boolean compressed = batch.compression() != Compression.NONE;
            ByteBuffer view = compressed ? expanded : views[bufferNumber];
            if (view == null) {
                view = Records.view(bytes).asReadOnlyBuffer();
                if (compressed) {
                    expanded = view;
                } else {
                    views[bufferNumber] = view;
                }
            }
            return view.limit(index + length).position(index);
        }
    }
}
