package io.weft.core.standby;

import io.weft.protocol.net.History;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;

/**
 * The view's fact about a cluster's latest promotion, by which its old primary can fail back.
 *
 * @param left the history that the two had
 * @param begun the history that the promotion began
 * @param loaded the last cut that it had loaded
 * @param sharedEnd where its log ended
 * @param firstSegment it has given no lower id to a segment of the new history
 */
@Sized
@Tag(0x57DB0014)
record Parting(long pair, History left, History begun, Cut.Mark loaded, long sharedEnd, long firstSegment) {}
