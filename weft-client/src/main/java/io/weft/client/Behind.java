package io.weft.client;

import io.weft.protocol.lag.LagMessages.Oldest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * How far a group is behind in time.
 *
 * @param position that of the oldest of its own messages that is kept, and that it has neither committed nor skipped
 * @param age how long ago that was ordered, or zero if there is none
 * @param exact false if only the archive has it, or a partition's records around it were deleted. The position and the age may then be those of an earlier message
 * @param members the ids of those of which one owns that message
 */
public record Behind(OptionalLong position, Duration age, boolean exact, List<Long> members) {
    static Behind of(Oldest oldest) {
        return new Behind(
                oldest.position() == Oldest.NOTHING_UNREAD ? OptionalLong.empty() : OptionalLong.of(oldest.position()),
                Duration.ofMillis(oldest.ageMs()),
                oldest.exact(),
                Arrays.stream(oldest.members()).boxed().toList());
    }
}
