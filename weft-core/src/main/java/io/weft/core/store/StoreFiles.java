package io.weft.core.store;

import io.weft.core.host.Disk;
import java.io.FileNotFoundException;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chores on the store's files. Each may block. */
final class StoreFiles {
    private static final Logger LOG = LoggerFactory.getLogger(StoreFiles.class);

    private StoreFiles() {}

    static boolean exists(Disk folder, String name) throws IOException {
        try {
            folder.openToRead(name).close();
            return true;
        } catch (FileNotFoundException e) {
            return false;
        }
    }

    /** For a file that has nothing unsynced which matters. */
    static void close(AutoCloseable file) {
        try {
            file.close();
        } catch (Exception e) {
            LOG.warn("Cannot close a file: {}", e.toString());
        }
    }

    /** Returns false if the file may still be there. */
    static boolean delete(Disk folder, String name) {
        try {
            folder.delete(name);
            return true;
        } catch (IOException e) {
            LOG.warn("Cannot delete the file {}: {}", name, e.toString());
            return false;
        }
    }
}
