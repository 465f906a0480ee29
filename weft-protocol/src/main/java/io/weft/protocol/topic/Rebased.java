package io.weft.protocol.topic;

import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;

/**
 * The view's fact that a forced trim or a recovery has renumbered records since format 6 began. A base is the end of the last range of
 * the numbering, from which offsets are consecutive.
 *
 * @param first the base before the first such renumbering
 * @param latest the base now
 */
@Sized
@Tag(0x5E81B7A4)
public record Rebased(long first, long latest) {}
