package io.weft.testing.sim;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.client.Reader;
import io.weft.core.host.BlockFile;
import io.weft.core.host.Disk;
import io.weft.testing.sim.SimDisk.Operation;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A folder on a {@link SimDisk}. A power cut keeps some first part of the changes to its names since its last sync. */
final class SimFolder implements Disk {
    private final SimDisk disk;
    private final String path;
    private final SortedMap<String, SimFile> files = new TreeMap<>();
    private final SortedMap<String, SimFile> syncedFiles = new TreeMap<>();
    private final List<Consumer<SortedMap<String, SimFile>>> unsynced = new ArrayList<>();
    private boolean removed;

    SimFolder(SimDisk disk, String path) {
        this.disk = disk;
        this.path = path;
    }

    SortedMap<String, SimFile> files() {
        return files;
    }

    /** Puts a file in place as if it had always been there. */
    void plant(String name, SimFile file) {
        files.put(name, file);
        syncedFiles.put(name, file);
    }

    void create() {
        removed = false;
    }

    void remove() {
        removed = true;
        files.clear();
        syncedFiles.clear();
        unsynced.clear();
    }

    private void requireFolder() throws FileNotFoundException {
        disk.world().requireMayBlock();
        if (removed) {
            throw new FileNotFoundException(path + " was deleted");
        }
    }

    void losePower(RandomGenerator random, double garbledShare) {
        keep(random.nextInt(unsynced.size() + 1));
        files.clear();
        files.putAll(syncedFiles);
        files.values().forEach(file -> file.losePower(random, garbledShare));
    }

    @Override
    public Disk folder(String name) {
        return disk.folder(path + "/" + name);
    }

    @Override
    public File open(String name) throws IOException {
        requireFolder();
        before(Operation.OPEN, name);
        SimFile existing = files.get(name);
        SimFile file = existing == null ? new SimFile() : existing;
        if (existing == null) {
            disk.requireInode();
            change(names -> names.put(name, file));
        }
        return new Handle(name, file, true);
    }

    @Override
    public File openExisting(String name) throws IOException {
        before(Operation.OPEN, name);
        return new Handle(name, existing(name), true);
    }

    @Override
    public BlockFile openBlocks(String name) throws IOException {
        before(Operation.OPEN, name);
        return new SimBlockFile(disk.world(), disk, path + "/" + name, existing(name));
    }

    @Override
    public boolean allocate(String name, long bytes) throws IOException {
        boolean fits = bytes <= freeBytes();
        if (fits) {
            open(name).write(bytes - 1, Unpooled.wrappedBuffer(new byte[1]));
        }
        return fits;
    }

    @Override
    public ByteBuf blockBuffer(int leastBytes) {
        int capacity = leastBytes + Disk.restOfBlock(leastBytes);
        return Unpooled.buffer(capacity, capacity);
    }

    @Override
    public Reader openToRead(String name) throws IOException {
        return openExisting(name);
    }

    @Override
    public Reader openUncached(String name) throws IOException {
        before(Operation.OPEN, name);
        return new Handle(name, existing(name), false);
    }

    @Override
    public List<String> list() throws IOException {
        requireFolder();
        return List.copyOf(files.keySet());
    }

    @Override
    public void rename(String from, String to) throws IOException {
        Consumer<SortedMap<String, SimFile>> rename = names -> names.put(to, names.remove(from));
        beforeChange(Operation.RENAME, rename, from, to);
        requireFolder();
        existing(from);
        change(rename);
    }

    @Override
    public void delete(String name) throws IOException {
        Consumer<SortedMap<String, SimFile>> delete = names -> names.remove(name);
        beforeChange(Operation.DELETE, delete, name);
        change(delete);
        disk.world().block(disk.deleteNs);
    }

    @Override
    public void syncFolder() throws IOException {
        disk.beforeSync();
        keep(unsynced.size());
    }

    @Override
    public long freeBytes() throws IOException {
        requireFolder();
        return disk.freeBytes();
    }

    private void before(Operation operation, String name) throws IOException {
        disk.world().requireMayBlock();
        disk.before(operation, path + "/" + name);
    }

    private void beforeChange(Operation operation, Consumer<SortedMap<String, SimFile>> change, String... names)
            throws IOException {
        try {
            for (String name : names) {
                before(operation, name);
            }
        } catch (IOException e) {
            if (disk.completesFailedCalls() && files.containsKey(names[0])) {
                change(change);
            }
            throw e;
        }
    }

    private SimFile existing(String name) throws IOException {
        SimFile file = files.get(name);
        if (file == null) {
            throw new FileNotFoundException(path + "/" + name);
        }
        return file;
    }

    private void change(Consumer<SortedMap<String, SimFile>> change) {
        disk.beforeChange();
        change.accept(files);
        unsynced.add(change);
    }

    private void keep(int changes) {
        unsynced.subList(0, changes).forEach(change -> change.accept(syncedFiles));
        unsynced.clear();
    }

    private final class Handle implements File {
        private final String name;
        private final SimFile file;
        private final boolean cached;
        private boolean closed;

        Handle(String name, SimFile file, boolean cached) {
            this.name = name;
            this.cached = cached;
            this.file = file;
        }

        private SimFile file() throws IOException {
            if (closed) {
                throw new ClosedChannelException();
            }
            return file;
        }

        @Override
        public void write(long offset, ByteBuf bytes) throws IOException {
            disk.requireWritable(path + "/" + name, file, offset, bytes.readableBytes());
            disk.beforeChange();
            disk.world().block(bytes.readableBytes() / 4);
            file().write(offset, bytes);
        }

        @Override
        public int read(long offset, ByteBuf into, int length) throws IOException {
            before(Operation.READ, name);
            return file().read(offset, into, length, cached);
        }

        @Override
        public void sync() throws IOException {
            try {
                disk.beforeSync();
            } catch (IOException e) {
                if (disk.forgetsFailedWrites()) {
                    file().forgetWrites();
                }
                throw e;
            }
            file().sync();
        }

        @Override
        public long size() throws IOException {
            return file().size();
        }

        @Override
        public void truncate(long size) throws IOException {
            disk.beforeChange();
            file().truncate(size);
        }

        @Override
        public void close() {
            closed = true;
        }
    }
}
