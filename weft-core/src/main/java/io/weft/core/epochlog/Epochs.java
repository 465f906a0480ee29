package io.weft.core.epochlog;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.Cluster;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.Slice;
import io.weft.core.epoch.SliceEntries;
import io.weft.core.epochlog.EpochMessages.AskDirectory;
import io.weft.core.epochlog.EpochMessages.Directory;
import io.weft.core.view.Shortage;
import io.weft.protocol.index.Entries;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.time.Times;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * All epochs, as one index server sees them: the latest in a window, and the rest in the epoch log. Followers keep only
 * their place and look it up again after each sign of progress, so the tail and history are the same to them.
 */
final class Epochs {
    private static final int STEP_BYTES = 512 << 10;

    /** Of epochs with stored slices, beyond one that must wait. Each fetch that ends brings another look at them all. */
    private static final int MAX_AHEAD = 64;

    private final Cluster cluster;
    private final long cacheBytes;
    private final Runnable onProgress;
    private final EpochWindow window;
    private final Archive archive;
    private final RecordCache<ByteBuf> slices;
    private final LostEntries lost;
    private final SubstituteTables substitutes;
    private final UnarchivedEpochs unarchived;
    private final Granted cursor = new Granted();
    private Directory directory = new Directory(0, 0, List.of());
    private boolean askingDirectory;
    private int places = 1;

    Epochs(Cluster cluster, Fetcher.Locator places, EpochWindow window, long cacheBytes, Runnable onProgress) {
        this.cluster = cluster;
        this.window = window;
        this.cacheBytes = cacheBytes;
        this.onProgress = onProgress;
        this.unarchived = new UnarchivedEpochs(cluster, onProgress);
        this.lost = new LostEntries(cluster, () -> {
            unarchived.clear();
            directory = new Directory(0, 0, List.of());
            onProgress.run();
        });
        Fetcher fetcher = new Fetcher(cluster.loop(), places).spread();
        this.archive = new Archive(cluster.loop(), fetcher, cacheBytes, onProgress);
        this.slices = new RecordCache<>(cluster.loop(), fetcher, cacheBytes, this::keep, ByteBuf::release, onProgress);
        this.substitutes = new SubstituteTables(cluster, fetcher, onProgress);
    }

    /** Drops the oldest quarter of the window once it is full, unless there is no archive to find them in. */
    void shrinkWindow() {
        if (window.bytes() > cacheBytes && Shortage.in(cluster.view()).level() == Shortage.Level.NONE) {
            List<Epoch> oldest = window.from(0, window.bytes() - cacheBytes * 3 / 4);
            window.dropBelow(oldest.get(oldest.size() - 1).number() + 1);
        }
    }

    long endEpoch() {
        return window.endEpoch();
    }

    /** Changes with each recovery. */
    long recoveries() {
        return lost.recoveries();
    }

    long startPosition() {
        return cluster.view().start();
    }

    long endPosition() {
        List<Epoch> recent = window.epochs();
        return recent.isEmpty() ? 0 : recent.get(recent.size() - 1).endPosition();
    }

    /** Whether a position was ordered at most {@link Entries#RECENT_NS} before the last epoch, by the root's clock. */
    boolean isRecent(long position) {
        List<Epoch> recent = window.epochs();
        if (recent.isEmpty()) {
            return false;
        }
        long sinceMs = recent.get(recent.size() - 1).wallMs() - NANOSECONDS.toMillis(Entries.RECENT_NS);
        return position >= recent.get(Key.TIME.searchEpochs(recent, sinceMs)).firstPosition();
    }

    /** Whether a time is later than every epoch that has reached this node. */
    boolean isAfterAll(long wallMs) {
        return Key.TIME.searchEpochs(window.epochs(), wallMs) == window.epochs().size();
    }

    /** Finds the first epoch that reaches a value. Its slices may still be references. */
    EpochLookup find(Key key, long value) {
        List<Epoch> recent = window.epochs();
        if (recent.isEmpty()) {
            return EpochLookup.Missing.NOT_YET;
        }
        if (!key.rulesOutEarlier(recent.get(0), value)) {
            if (key.searchSpans(directory.spans(), value) < directory.spans().size()) {
                return exact(archive.find(directory.spans(), key, value), key, value);
            }
            if (directory.endEpoch() < recent.get(0).number()) {
                refreshDirectory();
                return Shortage.isIn(cluster.view())
                        ? exact(unarchived.find(key, value, directory.endEpoch()), key, value)
                        : EpochLookup.Missing.NOT_YET;
            }
        }
        int first = key.searchEpochs(recent, value);
        return first == recent.size()
                ? EpochLookup.Missing.NOT_YET
                : exact(new EpochLookup.Found(recent.subList(first, recent.size())), key, value);
    }

    /** As {@link #find}, but gives a bounded run of epochs whose wanted slices can all be {@link #open}ed. */
    EpochLookup read(Key key, long value, Predicate<Granted> wanted) {
        return read(key, value, wanted, false);
    }

    /** The same for the {@link #entries} of all slices that have messages. */
    EpochLookup readMessages(Key key, long value) {
        return read(key, value, slice -> slice.messages() > 0, true);
    }

    private EpochLookup read(Key key, long value, Predicate<Granted> wanted, boolean forEntries) {
        EpochLookup lookup = find(key, value);
        readAhead(key, value);
        if (!(lookup instanceof EpochLookup.Found found)) {
            return lookup;
        }
        List<Epoch> run = found.epochs();
        int ready = 0;
        int ahead = 0;
        long bytes = 0;
        long stepBytes = Math.min(STEP_BYTES, cacheBytes);
        long mostBytes = stepBytes;
        // It goes on past an epoch that must wait, and past the step, since a round trip's worth of slices can be
        // megabytes.
        for (int i = 0; i < run.size() && ahead < MAX_AHEAD && bytes < mostBytes; i++) {
            Epoch epoch = run.get(i);
            if (fetch(epoch, wanted) && (!forEntries || substitutes.fetch(epoch)) && ready == i && bytes < stepBytes) {
                ready++;
            } else if (epoch.storedBytes() > 0) {
                ahead++;
            }
            if (epoch.storedBytes() > 0) {
                mostBytes = Math.max(stepBytes, cacheBytes / 2 / places);
            }
            bytes += EpochWindow.bytes(epoch) + epoch.storedBytes();
        }
        if (ready > 0) {
            return ready == run.size() ? found : new EpochLookup.Found(run.subList(0, ready));
        }
        return hasTrimmedSlice(run.get(0)) ? EpochLookup.Missing.TRIMMED : EpochLookup.Missing.NOT_YET;
    }

    /** Says at about how many places of the log followers stand. They share half of the cache for slices that are fetched ahead. */
    void setPlaces(int count) {
        places = count;
    }

    /** For how many runs of {@link #read} to fetch at the same time. */
    long runsAtOnce() {
        return Math.max(1, Math.min(8, cacheBytes / STEP_BYTES / 2));
    }

    /** For whoever will read on from an epoch, so that it does not wait for each block of the archive in turn. */
    private void readAhead(Key key, long value) {
        List<Epoch> recent = window.epochs();
        if (!recent.isEmpty() && !key.rulesOutEarlier(recent.get(0), value)) {
            archive.readAhead(directory.spans(), key, value);
        }
    }

    /** The epochs from the one that holds a position, with all slices that have messages. */
    EpochLookup readMessages(long position) {
        return readMessages(Key.POSITION, position);
    }

    /** Gives a cursor the bytes of its slice, which a {@link #read} in this task wanted. */
    void open(Granted slice) {
        RecordRef stored = slice.stored();
        if (stored != null) {
            slice.setBody(
                    lost.isLost(stored) ? Slice.hole(slice.messages()) : Objects.requireNonNull(slices.get(stored)));
        }
    }

    /** Opens a slice, and gives its batches as readers are to see them. */
    SliceEntries entries(Granted slice) {
        open(slice);
        return substitutes.fill(slice, lost.mask(slice));
    }

    /** An epoch that lies beyond the number or position that was looked for means that the right one is gone. */
    private static EpochLookup exact(EpochLookup lookup, Key key, long value) {
        boolean beyond = key != Key.TIME
                && lookup instanceof EpochLookup.Found found
                && !key.rulesOutEarlier(found.epochs().get(0), value);
        return beyond ? EpochLookup.Missing.TRIMMED : lookup;
    }

    /** Fetches the wanted slices that are not at hand, and returns whether there were none. */
    private boolean fetch(Epoch epoch, Predicate<Granted> wanted) {
        boolean complete = true;
        cursor.start(epoch);
        while (epoch.storedBytes() > 0 && cursor.next()) {
            RecordRef stored = cursor.stored();
            complete &= stored == null || !wanted.test(cursor) || lost.isLost(stored) || slices.get(stored) != null;
        }
        return complete;
    }

    private boolean hasTrimmedSlice(Epoch epoch) {
        cursor.start(epoch);
        while (cursor.next()) {
            RecordRef stored = cursor.stored();
            if (stored != null && !lost.isLost(stored) && slices.isTrimmed(stored)) {
                return true;
            }
        }
        return false;
    }

    private ByteBuf keep(ByteBuf slice) {
        return cluster.loop().allocator().directBuffer(slice.readableBytes()).writeBytes(slice);
    }

    private void refreshDirectory() {
        if (askingDirectory) {
            return;
        }
        askingDirectory = true;
        long recoveries = lost.recoveries();
        Runnable again = () -> cluster.loop().schedule(Times.SHORT_RETRY_NS, () -> {
            askingDirectory = false;
            onProgress.run();
        });
        cluster.askRoot(
                new AskDirectory(),
                fresh -> {
                    directory = recoveries == lost.recoveries() ? fresh : directory;
                    again.run();
                    onProgress.run();
                },
                failure -> again.run());
    }
}
