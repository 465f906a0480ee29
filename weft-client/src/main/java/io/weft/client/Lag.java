package io.weft.client;

import io.weft.protocol.summary.SummaryMessages.Lags;
import io.weft.protocol.summary.SummaryMessages.NamedCount;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How many of a group's own messages the log keeps after what the group has committed.
 *
 * @param exact false for an estimate, which is never 0
 * @param shares each member's part, by its id in hexadecimal, or for a Kafka group each {@code TOPIC/PARTITION}'s
 */
public record Lag(long messages, boolean exact, Map<String, Long> shares) {
    static Map<String, Lag> counted(Lags answer) {
        Map<String, Lag> lags = new TreeMap<>();
        answer.groups()
                .forEach(lag -> lags.put(
                        lag.group(),
                        new Lag(
                                lag.messages(),
                                lag.exact(),
                                lag.shares().stream()
                                        .collect(Collectors.toUnmodifiableMap(
                                                NamedCount::name, NamedCount::messages)))));
        return lags;
    }

    /** From positions alone, which count other topics' messages too. */
    static Map<String, Lag> bounded(List<GroupInfo> groups) {
        Map<String, Lag> lags = new TreeMap<>();
        groups.forEach(group ->
                group.lag().ifPresent(most -> lags.put(group.name(), new Lag(most, most == 0, Map.of()))));
        return lags;
    }
}
