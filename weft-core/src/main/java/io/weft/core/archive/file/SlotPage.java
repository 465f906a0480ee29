package io.weft.core.archive.file;

import io.weft.protocol.wire.Sized;
import java.util.List;

/**
 * Where a topic's slots have their last messages. It tells a reader of some slots whether messages that are gone were its own.
 *
 * @param before by slot, one past the last message below the file
 * @param inSections each section's last message of each slot
 * @param hidden of the messages that were left out since a floor hid them, the last of each slot in each partition
 */
@Sized
public record SlotPage(List<Long> before, List<Last> inSections, List<Last> hidden) {
    /** A message, by the position after it. */
    @Sized
    public record Last(int partition, int slot, long end) {}
}
