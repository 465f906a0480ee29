package io.weft.client;

import io.weft.protocol.lag.LagMessages;
import io.weft.protocol.lag.LagMessages.Lags;
import io.weft.protocol.lag.LagMessages.Loss;
import io.weft.protocol.lag.LagMessages.NamedCount;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How many of a group's own messages come after what it has committed.
 *
 * @param messages those that the log keeps
 * @param exact false if that is only an upper bound, as during an upgrade
 * @param shares each member's part, by its id in hexadecimal, or for a Kafka group each {@code TOPIC/PARTITION}'s
 * @param lost those that have been deleted. They count until the group commits past them
 * @param lostIsExact false if that is only an upper bound, as when the group committed after they were deleted
 */
public record Lag(long messages, boolean exact, Map<String, Long> shares, long lost, boolean lostIsExact) {
    /** For a group that has lost nothing. */
    public Lag(long messages, boolean exact, Map<String, Long> shares) {
        this(messages, exact, shares, 0, true);
    }

    Lag withoutShares() {
        return new Lag(messages, exact, Map.of(), lost, lostIsExact);
    }

    static Map<String, Lag> counted(Lags answer) {
        Map<String, Loss> losses = new TreeMap<>();
        answer.losses().forEach(loss -> losses.put(loss.group(), loss));
        Map<String, Lag> lags = new TreeMap<>();
        for (LagMessages.Lag lag : answer.groups()) {
            Loss loss = losses.getOrDefault(lag.group(), new Loss(lag.group(), 0, true));
            Map<String, Long> shares =
                    lag.shares().stream().collect(Collectors.toUnmodifiableMap(NamedCount::name, NamedCount::messages));
            lags.put(lag.group(), new Lag(lag.messages(), lag.exact(), shares, loss.messages(), loss.exact()));
        }
        return lags;
    }

    /** From positions alone, which count other topics' messages too. */
    static Map<String, Lag> bounded(List<GroupInfo> groups, long start) {
        Map<String, Lag> lags = new TreeMap<>();
        for (GroupInfo group : groups) {
            group.lag().ifPresent(most -> {
                long lost = Math.max(0, Math.min(start, group.end()) - (group.end() - most));
                lags.put(group.name(), new Lag(most - lost, most == lost, Map.of(), lost, lost == 0));
            });
        }
        return lags;
    }
}
