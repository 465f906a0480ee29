package io.weft.cli.check;

import io.weft.cli.check.HistoryFormat.Kind;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Plays back what a {@link HistoryWriter} wrote. */
public final class HistoryReader {
    private static final Kind[] KINDS = Kind.values();
    private static final Outcome[] OUTCOMES = Outcome.values();

    private final ByteBuffer block;
    private final long[][] previous = HistoryFormat.noPreviousArguments();
    private long[] arguments = previous[0];
    private int argument;

    private HistoryReader(ByteBuffer block) {
        this.block = block;
    }

    /**
     * Gives every event to {@code history}.
     *
     * @return false if the input stops short, as when its writer was killed; the events before that are still given
     * @throws IOException also if the input is no history, or is damaged
     */
    public static boolean replay(InputStream source, History history) throws IOException {
        DataInputStream in = new DataInputStream(new BufferedInputStream(source));
        ByteBuffer header = ByteBuffer.wrap(in.readNBytes(12));
        if (header.remaining() < 12 || header.getLong() != HistoryFormat.MAGIC) {
            throw new IOException("not a Weft history; record one with weft bench --history FILE");
        }
        int version = header.getInt();
        if (version != HistoryFormat.VERSION) {
            throw new IOException("a history of version " + version + "; check it with the Weft that recorded it");
        }
        byte[] bytes = new byte[HistoryFormat.MAX_BLOCK_BYTES];
        try {
            for (int length = in.readInt(); length != 0; length = in.readInt()) {
                int checksum = in.readInt();
                if (length < 0 || length > bytes.length) {
                    throw new IOException("damaged: a block has an impossible length");
                }
                in.readFully(bytes, 0, length);
                if (HistoryFormat.checksum(bytes, 0, length) != checksum) {
                    throw new IOException("damaged: a block fails its checksum");
                }
                new HistoryReader(ByteBuffer.wrap(bytes, 0, length)).replay(history);
            }
            return true;
        } catch (EOFException e) {
            return false;
        } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new IOException("not a valid history: " + e.getMessage(), e);
        }
    }

    private void replay(History history) {
        while (block.hasRemaining()) {
            Kind kind = KINDS[block.get()];
            arguments = previous[kind.ordinal()];
            argument = 0;
            switch (kind) {
                case CLOCK -> history.clock(next());
                case FIRST_TAG -> history.firstTag(nextInt());
                case WAIVE -> history.waive(Promise.values()[nextInt()]);
                case PUBLISHED ->
                    history.published(
                            next(), next(), nextInt(), nextInt(), next(), OUTCOMES[nextInt()], next(), next(), next());
                case RESUMED -> history.resumed(next(), next());
                case FINISHED -> history.finished(next());
                case READER_OPENED -> history.readerOpened(next(), nextString(), next() != 0, next(), next());
                case READ -> history.read(next(), next(), nextInt(), next(), next(), next());
                case DAMAGED -> history.damaged(next(), next());
                case TRIMMED -> history.trimmed(next(), next());
                case REACHED -> history.reached(next(), next());
                case END_SEEN -> history.endSeen(next(), next(), next());
            }
        }
    }

    private long next() {
        arguments[argument] += HistoryFormat.getVarint(block);
        return arguments[argument++];
    }

    private int nextInt() {
        return (int) next();
    }

    private String nextString() {
        int length = (int) HistoryFormat.getVarint(block);
        int start = block.position();
        block.position(start + length);
        return new String(block.array(), start, length, StandardCharsets.UTF_8);
    }
}
