package io.weft.core.history;

import io.weft.protocol.wire.Tag;

/** A fact of the view, from format 4 on: where the log ended when the latest leader term began. */
@Tag(0x4D19B7A2)
public record TermStart(long leaderTerm, long end) {}
