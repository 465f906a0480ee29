package io.weft.core.store;

import io.weft.core.host.Disk;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the files of one folder, and remembers the names of those that it must try again. Every call may block. */
final class Deletions {
    private static final Logger LOG = LoggerFactory.getLogger(Deletions.class);

    private final Disk folder;
    private final Set<String> failed = new ConcurrentSkipListSet<>();

    Deletions(Disk folder) {
        this.folder = folder;
    }

    void delete(String name) {
        if (!StoreFiles.delete(folder, name)) {
            failed.add(name);
        }
    }

    /** Comes before a name is given to another file. For the keeper's disk loop. */
    void callOff(String name) {
        failed.remove(name);
    }

    boolean haveFailed() {
        return !failed.isEmpty();
    }

    /** For the keeper's disk loop. */
    void retry() {
        for (String name : failed) {
            try {
                folder.delete(name);
                failed.remove(name);
            } catch (IOException e) {
                LOG.debug("Still cannot delete the file {}: {}", name, e.toString());
            }
        }
    }
}
