package io.weft.core.standby;

import io.weft.core.catalog.MirroredSegments;
import io.weft.core.context.RackRule;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.root.RootState;
import io.weft.core.segment.StoreSettings;
import io.weft.core.settings.SharedSetting;
import io.weft.protocol.wire.Sized;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How much a cluster keeps, by its settings.
 *
 * @param brokerBytes each broker's limit, the lowest first
 * @param limits the other settings that are about the log
 * @param spansRacks whether it is meant to survive a rack's loss
 * @param insistsOnRacks whether {@code racks.min} has it acknowledge nothing that would not
 */
@Sized
record Keeping(List<Long> brokerBytes, int copies, List<Limit> limits, boolean spansRacks, boolean insistsOnRacks) {
    static final Keeping NOTHING = new Keeping(List.of(), 1, List.of(), false, false);

    record Limit(String key, long value) {}

    static Keeping of(RootState root, MirroredSegments segments) {
        Settings inForce = SettingsInForce.of(root.view());
        List<Limit> limits = SharedSetting.ALL.stream()
                .filter(shared -> shared.isAboutTheLog() && !shared.setting().equals(StoreSettings.RETENTION_BYTES))
                .map(shared ->
                        new Limit(shared.key(), inForce.get(shared.setting()).longValue()))
                .toList();
        int copies = root.faults() + 1;
        return new Keeping(
                segments.brokerLimits(),
                copies,
                limits,
                RackRule.isWanted(root.view().members().values(), copies),
                RackRule.isInsisted(root.view(), copies));
    }

    /** The failures that the primary survives and this standby would not, in words. */
    List<String> weakerThan(Keeping primary) {
        List<String> failures = new ArrayList<>();
        if (copies < primary.copies) {
            failures.add("the standby has f = " + (copies - 1) + ", and the primary has f = " + (primary.copies - 1));
        }
        if (primary.spansRacks && !spansRacks) {
            failures.add("the primary survives the loss of a rack, and the standby does not");
        }
        return failures;
    }

    /** The keys of the settings by which this cluster may keep less than another. */
    List<String> lessThan(Keeping other) {
        List<String> keys = new ArrayList<>();
        if (leastBytes() < other.mostBytes() && !matchesEachBrokerOf(other)) {
            keys.add(StoreSettings.RETENTION_BYTES.key());
        }
        for (Limit own : limits) {
            if (other.limits.stream().anyMatch(limit -> limit.key.equals(own.key) && limit.value > own.value)) {
                keys.add(own.key);
            }
        }
        return keys;
    }

    /** Under load, the broker with the lowest limit trims before its excess has moved. */
    private double leastBytes() {
        return brokerBytes.isEmpty() ? 0 : amount(brokerBytes.get(0)) * brokerBytes.size() / copies;
    }

    /** Given time, an excess moves to the brokers that have room. */
    private double mostBytes() {
        return brokerBytes.stream().mapToDouble(Keeping::amount).sum() / copies;
    }

    /** Then both trim alike, however uneven their limits are. */
    private boolean matchesEachBrokerOf(Keeping other) {
        return copies <= other.copies
                && brokerBytes.size() == other.brokerBytes.size()
                && IntStream.range(0, brokerBytes.size()).allMatch(i -> brokerBytes.get(i) >= other.brokerBytes.get(i));
    }

    private static double amount(long limit) {
        return limit == Setting.UNLIMITED ? Double.POSITIVE_INFINITY : limit;
    }
}
