package io.weft.core.context;

import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/** Asks the root's leader whether a shard's generation is still current. It fails as fenced if not. It needs format 3. */
@Tag(0x4C9E71B3)
public record ConfirmShard(long generation) implements Request<Done> {}
