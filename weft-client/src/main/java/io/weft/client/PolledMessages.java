package io.weft.client;

import io.weft.protocol.batch.Header;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.RandomAccess;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The copies that one poll returns. It notes whether the application has gone through them, so that a close can tell a
 * loop that has ended from one that an exception or a {@code break} has left. Loops, streams and copies of the list all
 * use its iterator.
 */
final class PolledMessages extends AbstractList<Message> implements RandomAccess {
    /** About what the copy of a message, or of a header, takes besides its bytes. */
    private static final int OBJECT_BYTES = 96;

    private final List<Message> messages = new ArrayList<>();
    private final AtomicInteger openIterations = new AtomicInteger();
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

    /** Whether it has been iterated over, and never without coming to the end. */
    boolean isGoneThrough() {
        return begun && openIterations.get() == 0;
    }

    @Override
    public Iterator<Message> iterator() {
        openIterations.incrementAndGet();
        begun = true;
        Iterator<Message> each = messages.iterator();
        return new Iterator<>() {
            private boolean ended;

            @Override
            public boolean hasNext() {
                boolean more = each.hasNext();
                if (!more && !ended) {
                    ended = true;
                    openIterations.decrementAndGet();
                }
                return more;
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
        return Spliterators.spliterator(this, Spliterator.ORDERED);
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
}
