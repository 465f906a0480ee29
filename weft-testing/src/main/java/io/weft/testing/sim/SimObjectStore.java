package io.weft.testing.sim;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.weft.core.host.FileStore;
import io.weft.core.host.Steps;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A simulated bucket. A request takes effect halfway through its delay, even if its sender has died by then. */
public final class SimObjectStore {
    private static final int PAGE_NAMES = 7;

    private final SimWorld world;
    private final TreeMap<String, byte[]> files = new TreeMap<>();
    private Duration delay = Duration.ofMillis(20);
    private Duration uploadTime = Duration.ZERO;
    private double faultShare;
    private @Nullable Failure refusal;
    private final Set<String> locked = new HashSet<>();
    private final Set<String> unlisted = new HashSet<>();
    private long requests;
    private long bytesRead;

    SimObjectStore(SimWorld world) {
        this.world = world;
    }

    /** The usual time for a request. */
    public void setDelay(Duration usual) {
        delay = usual;
    }

    /** What each upload from now on takes besides. */
    public void setUploadTime(Duration time) {
        uploadTime = time;
    }

    /** This share of requests fail: some are throttled, some time out after taking effect, and some before. */
    public void setFaultShare(double share) {
        faultShare = share;
    }

    /** Fails every request in this way, or none for null. */
    public void refuse(@Nullable Failure failure) {
        refusal = failure;
    }

    /** From now on a file cannot be deleted, as under a legal hold. */
    public void lock(String name) {
        locked.add(name);
    }

    public void unlockAll() {
        locked.clear();
    }

    /** From now on listings lack just these files. */
    public void leaveOutOfListings(Set<String> names) {
        unlisted.clear();
        unlisted.addAll(names);
    }

    /** The files themselves, for a test to lose, damage or put back. */
    public SortedMap<String, byte[]> files() {
        return files;
    }

    public long storedBytes() {
        return files.values().stream().mapToLong(file -> file.length).sum();
    }

    public long requests() {
        return requests;
    }

    public long bytesRead() {
        return bytesRead;
    }

    public FileStore on(Loop loop) {
        return new Client(loop);
    }

    private final class Client implements FileStore {
        private final Loop loop;

        Client(Loop loop) {
            this.loop = loop;
        }

        @Override
        public CompletableFuture<Done> put(String name, ByteBuf bytes) {
            byte[] file = ByteBufUtil.getBytes(bytes);
            bytes.release();
            return change(uploadTime, () -> files.put(name, file));
        }

        @Override
        public CompletableFuture<ByteBuf> get(String name, long offset, int length) {
            return request(() -> {
                        byte[] file = files.get(name);
                        if (file == null) {
                            throw new Steps.Stopped(new Failure(Failure.Code.NOT_FOUND, "no such key"));
                        }
                        byte[] range = Arrays.copyOfRange(file, (int) Math.min(offset, file.length), (int)
                                Math.min(offset + length, file.length));
                        bytesRead += range.length;
                        return range;
                    })
                    .thenApply(range -> loop.allocator().buffer(range.length).writeBytes(range));
        }

        @Override
        public CompletableFuture<Done> delete(String name) {
            return change(Duration.ZERO, () -> {
                if (locked.contains(name)) {
                    throw new Steps.Stopped(new Failure(Failure.Code.UNAVAILABLE, "access denied"));
                }
                files.remove(name);
            });
        }

        @Override
        public CompletableFuture<List<String>> list(String prefix, String after) {
            return request(() -> files.tailMap(after, false).keySet().stream()
                    .filter(name -> name.startsWith(prefix) && !unlisted.contains(name))
                    .limit(PAGE_NAMES)
                    .toList());
        }

        private CompletableFuture<Done> change(Duration sending, Runnable effect) {
            return request(sending, () -> {
                effect.run();
                return new Done();
            });
        }

        private <T> CompletableFuture<T> request(Supplier<T> effect) {
            return request(Duration.ZERO, effect);
        }

        private <T> CompletableFuture<T> request(Duration sending, Supplier<T> effect) {
            requests++;
            Duration half = Duration.ofNanos(world.vary(delay.toNanos()) / 2);
            CompletableFuture<T> outcome;
            if (refusal != null) {
                outcome = failedFuture(new Steps.Stopped(refusal));
            } else if (world.random().nextDouble() >= faultShare) {
                outcome = CompletableFuture.supplyAsync(effect, task -> world.after(half.plus(sending), task));
            } else if (world.random().nextBoolean()) {
                outcome = failedFuture(new Steps.Stopped(new Failure(Failure.Code.UNAVAILABLE, "slow down")));
            } else {
                CompletableFuture.supplyAsync(
                        effect,
                        task -> world.after(half.multipliedBy(world.random().nextInt(8)), task));
                outcome = failedFuture(new Steps.Stopped(new Failure(Failure.Code.UNREACHABLE, "timed out")));
            }
            return CompletableFuture.supplyAsync(
                            () -> outcome,
                            task -> world.after(half.multipliedBy(2).plus(sending), () -> loop.execute(task)))
                    .thenCompose(ended -> ended);
        }
    }
}
