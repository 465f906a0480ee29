package io.weft.cli.common;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/** Lies under {@code System.out}, which hides its errors, and keeps them. */
public final class StandardOutput extends OutputStream {
    private static final StandardOutput INSTANCE = new StandardOutput();

    private final FileOutputStream out = new FileOutputStream(FileDescriptor.out);
    private volatile @Nullable IOException failure;

    private StandardOutput() {}

    public static void install() {
        String charset =
                System.getProperty("stdout.encoding", Charset.defaultCharset().name());
        System.setOut(new PrintStream(INSTANCE, true, Charset.forName(charset)));
    }

    /** Throws if something that was printed could not be written. */
    public static void check() throws IOException {
        IOException cause = INSTANCE.failure;
        if (cause != null) {
            throw new IOException("cannot write to standard output: " + cause.getMessage(), cause);
        }
    }

    /** That is no failure: whoever closed the pipe has all that it wanted. */
    public static boolean isClosedPipe(Exception thrown) {
        return String.valueOf(thrown.getMessage()).contains("Broken pipe");
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        try {
            out.write(bytes, offset, length);
        } catch (IOException e) {
            if (!isClosedPipe(e)) {
                failure = e;
            }
        }
    }
}
