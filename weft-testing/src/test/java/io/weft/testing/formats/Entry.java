package io.weft.testing.formats;

import io.weft.core.epoch.Propose;
import java.util.List;

/** Declares the bytes of an entry of the root's log, after its version, so that they can be pinned. */
public record Entry(long id, long wallMs, List<Propose> slices, List<Command> commands) {
    public record Command(int tag, byte[] body) {}
}
