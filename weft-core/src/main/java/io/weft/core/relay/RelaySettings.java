package io.weft.core.relay;

import io.weft.core.host.Setting;
import java.util.List;

/** The settings of the feed service, which brokers and relays both offer. */
public final class RelaySettings {
    public static final Setting<Long> CACHE_BYTES = Setting.bytes(
            "relay.cache.bytes",
            "256MiB",
            1024,
            1L << 40,
            "Memory for ordered chunks that other readers may want, on relays and on brokers that stand in for them");
    public static final Setting<Integer> THREADS = Setting.number(
            "relay.threads",
            Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() / 2)),
            1,
            256,
            "Threads that serve readers on a relay. A broker that stands in for relays uses up to four");

    public static final List<Setting<?>> ALL = List.of(CACHE_BYTES, THREADS);

    private RelaySettings() {}
}
