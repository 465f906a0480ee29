package io.weft.client;

import io.weft.protocol.batch.Header;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.RandomAccess;
import java.util.Spliterator;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The copies that one poll returns. It notes whether the application has gone through them, so that a close can tell a
 * loop that has ended from one that an exception or a {@code break} has left. Loops and copies of the list use its
 * iterator, and streams its spliterator.
 */
final class PolledMessages extends AbstractList<Message> implements RandomAccess {
    /** About what the copy of a message, or of a header, takes besides its bytes. */
    private static final int OBJECT_BYTES = 96;

    private final List<Message> messages = new ArrayList<>();
    private final AtomicInteger openWalks = new AtomicInteger();
    private long firstPosition;
    private long heapBytes;
    private volatile boolean begun;

    void gather(Message message) {
        firstPosition = messages.isEmpty() ? message.position() : firstPosition;
        messages.add(message);
        heapBytes += OBJECT_BYTES + length(message.key()) + length(message.value());
        for (Header header : message.headers()) {
            heapBytes += OBJECT_BYTES + header.name().length() + length(header.value());
        }
    }

    long firstPosition() {
        return firstPosition;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Whether it has been walked through, and never without coming to the end. */
    boolean isGoneThrough() {
        return begun && openWalks.get() == 0;
    }

    @Override
    public Iterator<Message> iterator() {
        Walk walk = new Walk().begin();
        Iterator<Message> each = messages.iterator();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return walk.goesOn(each.hasNext());
            }

            @Override
            public Message next() {
                return each.next();
            }

            @Override
            public void remove() {
                each.remove();
            }
        };
    }

    @Override
    public Spliterator<Message> spliterator() {
        return new Part(messages.spliterator(), new Walk());
    }

    @Override
    public Message get(int index) {
        return messages.get(index);
    }

    @Override
    public int size() {
        return messages.size();
    }

    @Override
    public Message set(int index, Message message) {
        return messages.set(index, message);
    }

    @Override
    public void add(int index, Message message) {
        messages.add(index, message);
    }

    @Override
    public Message remove(int index) {
        return messages.remove(index);
    }

    @Override
    protected void removeRange(int from, int to) {
        messages.subList(from, to).clear();
    }

    private static int length(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }

    /** One loop over the list, or over a part of it. */
    private final class Walk {
        private boolean started;
        private boolean ended;

        Walk begin() {
            if (!started) {
                started = true;
                openWalks.incrementAndGet();
                begun = true;
            }
            return this;
        }

        boolean goesOn(boolean more) {
            if (!more && !ended) {
                ended = true;
                openWalks.decrementAndGet();
            }
            return more;
        }
    }

    /** What one task of a stream works on. It has ended only once the action has returned for its last message. */
    private final class Part implements Spliterator<Message> {
        private final Spliterator<Message> each;
        private final Walk walk;

        Part(Spliterator<Message> each, Walk walk) {
            this.each = each;
            this.walk = walk;
        }

        @Override
        public boolean tryAdvance(Consumer<? super Message> action) {
            return walk.begin().goesOn(each.tryAdvance(action));
        }

        @Override
        public @Nullable Spliterator<Message> trySplit() {
            walk.begin();
            Spliterator<Message> first = each.trySplit();
            return first == null ? null : new Part(first, new Walk().begin());
        }

        @Override
        public long estimateSize() {
            return each.estimateSize();
        }

        @Override
        public int characteristics() {
            return each.characteristics();
        }
    }
}
