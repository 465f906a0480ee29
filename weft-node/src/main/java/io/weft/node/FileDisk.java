package io.weft.node;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.weft.client.Reader;
import io.weft.core.host.BlockFile;
import io.weft.core.host.Disk;
import io.weft.node.ThreadedBlockFile.Route;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Disk} on a real folder. A sync is {@code fdatasync}. */
public final class FileDisk implements Disk {
    private final Path path;
    private final FileStore store;
    private final boolean writesDirectly;

    /** Creates the folder, and any that are missing above it, durably. */
    public FileDisk(Path path) throws IOException {
        this.path = path.toAbsolutePath();
        create(this.path);
        store = Files.getFileStore(this.path);
        writesDirectly = DirectFile.isNeededOn(store);
    }

    @Override
    public Disk folder(String name) throws IOException {
        return new FileDisk(path.resolve(name));
    }

    @Override
    public File open(String name) throws IOException {
        return open(path.resolve(name), true);
    }

    private File open(Path file, boolean creates) throws IOException {
        return translating(() -> writesDirectly ? new DirectFile(file, creates) : new CachedFile(file, creates));
    }

    @Override
    public File openExisting(String name) throws IOException {
        return open(path.resolve(name), false);
    }

    @Override
    public BlockFile openBlocks(String name) throws IOException {
        Path file = path.resolve(name);
        if (translating(this::suitsDirectIo)) {
            try {
                return RingBlockFile.AVAILABLE ? new RingBlockFile(file) : new ThreadedBlockFile(file, Route.DIRECT);
            } catch (IOException | UnsupportedOperationException e) {
                // Only an open shows that a file system has no direct I/O. Any other cause shows again below.
            }
        }
        Route route = store.type().equals("tmpfs") ? Route.MEMORY_ONLY : Route.PAGE_CACHE;
        return translating(() -> new ThreadedBlockFile(file, route));
    }

    @Override
    public boolean allocate(String name, long bytes) throws IOException {
        Path file = path.resolve(name);
        if (Libc.AVAILABLE && Libc.allocate(file, bytes)) {
            return true;
        }
        FileChannel.open(file, WRITE, TRUNCATE_EXISTING).close();
        return false;
    }

    @Override
    public ByteBuf blockBuffer(int leastBytes) {
        return BlockBuffers.allocate(leastBytes);
    }

    @Override
    public Reader openToRead(String name) throws IOException {
        return translating(() -> new CachedFile(FileChannel.open(path.resolve(name), READ)));
    }

    @Override
    public Reader openUncached(String name) throws IOException {
        Path file = path.resolve(name);
        try {
            long blockBytes = store.getBlockSize();
            return DirectReader.STAGE_BYTES % blockBytes == 0
                    ? new DirectReader(file, (int) blockBytes)
                    : new CachedFile(FileChannel.open(file, READ));
        } catch (NoSuchFileException e) {
            throw new FileNotFoundException(e.getMessage());
        } catch (FileSystemException | UnsupportedOperationException e) {
            // Without direct I/O, Java has no way past the cache.
            return new CachedFile(FileChannel.open(file, READ));
        }
    }

    /** The open would succeed in both cases. On tmpfs it only adds a copy, and the JDK refuses a write of part of a block. */
    private boolean suitsDirectIo() throws IOException {
        return !store.type().equals("tmpfs") && store.getBlockSize() <= BLOCK_BYTES;
    }

    @Override
    public List<String> list() throws IOException {
        return fileNames(translating(() -> Files.list(path)));
    }

    static List<String> fileNames(Stream<Path> entries) throws IOException {
        try (entries) {
            return entries.filter(FileDisk::mayBeFile)
                    .map(entry -> entry.getFileName().toString())
                    .sorted()
                    .toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private static boolean mayBeFile(Path entry) {
        try {
            return Files.readAttributes(entry, BasicFileAttributes.class).isRegularFile();
        } catch (IOException e) {
            return !(e instanceof NoSuchFileException);
        }
    }

    @Override
    public void rename(String from, String to) throws IOException {
        translating(() -> Files.move(path.resolve(from), path.resolve(to), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(path.resolve(name));
    }

    @Override
    public void syncFolder() throws IOException {
        sync(path);
    }

    @Override
    public long freeBytes() throws IOException {
        return translating(store::getUsableSpace);
    }

    /** The JDK's message for a missing or forbidden file is only its path. */
    private static <T> T translating(Call<T> call) throws IOException {
        try {
            return call.run();
        } catch (NoSuchFileException e) {
            throw new FileNotFoundException(e.getFile() + " was deleted");
        } catch (AccessDeniedException e) {
            throw new IOException(e.getMessage() + ": Permission denied", e);
        }
    }

    private static void create(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent == null) {
            return;
        }
        if (!Files.isDirectory(parent)) {
            create(parent);
        }
        Files.createDirectories(folder);
        // Also if it was there: an earlier process may have died between creating it and this sync.
        if (Files.isReadable(parent)) {
            sync(parent);
        }
    }

    static void sync(Path folder) throws IOException {
        try (FileChannel channel = translating(() -> FileChannel.open(folder, READ))) {
            channel.force(true);
        }
    }

    private interface Call<T> {
        T run() throws IOException;
    }
}
