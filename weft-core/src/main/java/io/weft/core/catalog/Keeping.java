package io.weft.core.catalog;

import io.weft.protocol.wire.Sized;

/** For how long a cluster's retention keeps the log, and about how many bytes of it, each counted once. */
@Sized
public record Keeping(long ms, long bytes) {}
