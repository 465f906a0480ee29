package io.weft.core.archive;

import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Sized;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Where a file or a page of the manifest is kept.
 *
 * @param name the history, the generation of the job that wrote it, and its number in that job
 * @param runs its records, in segments that hold no other file. With none, it is in the object store
 */
@Sized
public record StoredFile(String name, List<RecordRef> runs) {
    LongStream segments() {
        return runs.stream().mapToLong(RecordRef::segment);
    }
}
