package io.weft.core.consensus;

import io.netty.buffer.Unpooled;
import io.weft.core.consensus.Change.Base;
import io.weft.core.consensus.Change.Piece;
import io.weft.core.host.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Gives a voter a log that starts from a backup. Every voter gets the same one. */
public final class RestoredLog {
    /** The index of the entry that follows the backup's state. */
    static final long FIRST_ENTRY = Image.FIRST_INDEX + 2;

    private RestoredLog() {}

    /** No other log has a snapshot that early. */
    static boolean isFirstEntry(Image log, Change.Entry entry) {
        return entry.index() == FIRST_ENTRY && log.base().index() == FIRST_ENTRY - 1;
    }

    public static boolean hasLog(Disk rootDisk) throws IOException {
        return LogFile.exists(rootDisk.folder(LogStore.FOLDER));
    }

    /**
     * The log is in the era after the backup's, so its first leader begins a new history. It names no addresses, so the
     * voters find each other through their seeds, and never call the cluster that was backed up.
     */
    public static void write(
            Disk rootDisk, String clusterId, List<Integer> voters, int era, byte[] state, byte[] firstEntry)
            throws IOException {
        int term = Math.multiplyExact(era + 1, ColdStart.ERA_TERMS);
        long index = FIRST_ENTRY - 1;
        Members members = new Members(
                voters.stream().map(node -> new Identity(node, 1, "", node)).toList(), List.of());
        List<Piece> pieces = new ArrayList<>();
        for (int at = 0; at < state.length; at += Change.PAGE_BYTES) {
            pieces.add(new Piece(Arrays.copyOfRange(state, at, Math.min(state.length, at + Change.PAGE_BYTES))));
        }
        Image image = new Image(
                term,
                new Base(index, term, index, members),
                pieces,
                List.of(new Change.Entry(FIRST_ENTRY, term, Unpooled.wrappedBuffer(firstEntry), null)));
        RosterFile.delete(rootDisk.folder(LogStore.FOLDER));
        LogFile file = new LogFile(rootDisk.folder(LogStore.FOLDER), clusterId, image);
        file.publish(List.of());
        file.close();
    }
}
