package io.weft.core.relay;

import io.netty.buffer.ByteBuf;

/**
 * All of a part's messages in a range of positions, laid out as the items of a {@code CHUNK} frame.
 *
 * @param items batches, of which the first and the last may reach beyond the range
 * @param crc that of all the items, so that no frame of them reads them again
 * @param expandedBytes of the compressed batches from which it was selected
 */
record Piece(long first, long end, int count, ByteBuf items, int crc, long expandedBytes) {}
