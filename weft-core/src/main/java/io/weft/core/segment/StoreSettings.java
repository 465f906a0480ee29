package io.weft.core.segment;

import io.weft.core.host.NodeSettings;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The settings of the replicated store. */
public final class StoreSettings {
    public static final Setting<Long> SEGMENT_BYTES = Setting.bytes(
            "segment.bytes",
            "128MiB",
            256,
            1 << 30,
            "The size of a segment. It is less if open segments would exceed a fifth of the smallest retention.bytes");
    public static final Setting<Long> RETENTION_BYTES = Setting.bytes(
            "retention.bytes",
            "unlimited",
            1,
            Setting.UNLIMITED,
            "The oldest messages are trimmed once a broker holds more than this of them in closed segments");
    public static final Setting<Long> RETENTION_TIME = Setting.duration(
            "retention.time", "unlimited", "Messages are trimmed at this age, counted while the cluster runs");
    public static final Setting<Long> RESERVED_BYTES = Setting.bytes(
            "disk.reserved.bytes",
            "256MiB",
            0,
            1L << 50,
            "Batches are refused below this much free space, which is kept for the index and for repair");
    public static final Setting<Integer> MIN_RACKS = Setting.number(
            "racks.min",
            1,
            1,
            2,
            "With 2, no message is acknowledged while only one rack can store it. It needs faults of 1 or more");
    public static final Setting<Long> REPAIR_DELAY = Setting.duration(
            "repair.delay", "5s", "How long a broker may be down or draining before its copies are made again");
    public static final Setting<Long> REPAIR_RATE = Setting.bytes(
            "repair.rate",
            "unlimited",
            1024,
            Setting.UNLIMITED,
            "The bytes a second that a broker copies in repair at most. It yields to publishers in any case");
    public static final Setting<Long> SCRUB_RATE = Setting.bytes(
            "scrub.rate", "16MiB", 1024, 1L << 40, "The bytes a second that a broker reads back to look for damage");
    public static final Setting<Integer> PUSH_READERS = Setting.number(
            "push.readers",
            8,
            0,
            1024,
            "How many readers at the tail a broker sends batches ahead of their order. The others fetch them");
    public static final Setting<Boolean> ACCEPT_LOSS = Setting.flag(
            "accept.root.loss",
            false,
            "Start although the root has forgotten segments that this broker has, and delete them");

    public static final Setting<String> ARCHIVE_URL = Setting.url(
            "archive.url",
            "s3://[a-z0-9][a-z0-9.-]{1,61}[a-z0-9](/[\\w=-][\\w.=-]*)*",
            "s3://BUCKET/PREFIX",
            "`s3://BUCKET/PREFIX`, where the whole log is archived. The same on every node");
    public static final Setting<String> ARCHIVE_ENDPOINT = Setting.url(
            "archive.endpoint",
            "https?://([a-zA-Z0-9.-]+|\\[[0-9a-fA-F:]+])(:\\d{1,5})?",
            "http://HOST:PORT or https://HOST:PORT",
            "The address of an object store that is not Amazon's");

    public static final List<Setting<?>> ALL = List.of(
            SEGMENT_BYTES,
            RETENTION_BYTES,
            RETENTION_TIME,
            RESERVED_BYTES,
            MIN_RACKS,
            REPAIR_DELAY,
            REPAIR_RATE,
            SCRUB_RATE,
            PUSH_READERS,
            ACCEPT_LOSS,
            ARCHIVE_URL,
            ARCHIVE_ENDPOINT);

    private static final Pattern ONE_BROKERS_LIMIT = Pattern.compile("retention\\.bytes\\.([1-9]\\d{0,4})");

    private StoreSettings() {}

    /** The key under which the cluster keeps a limit for one broker, in place of {@code retention.bytes}. */
    public static String retentionBytesKey(int node) {
        return RETENTION_BYTES.key() + "." + node;
    }

    /** The node in such a key, or 0 for any other key. */
    public static int nodeOfRetentionKey(String key) {
        Matcher matcher = ONE_BROKERS_LIMIT.matcher(key);
        return matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
    }

    /** A broker's own limit if it has one, and otherwise that of all. */
    public static long retentionBytes(Settings settings, int node) {
        String own = settings.values().get(retentionBytesKey(node));
        return own == null
                ? settings.get(RETENTION_BYTES)
                : RETENTION_BYTES.parser().apply(own);
    }

    /**
     * A broker holds f+1 open segments for each lane and up to twice as many detours, in under a fifth of its retention. Any writer's
     * segments may lie on any broker, so the smallest limit counts.
     */
    public static long mostSegmentBytes(Settings settings) {
        long leastBytes = settings.values().keySet().stream()
                .mapToLong(key -> retentionBytes(settings, nodeOfRetentionKey(key)))
                .reduce(settings.get(RETENTION_BYTES), Math::min);
        return leastBytes / 16 / ((settings.get(NodeSettings.FAULTS) + 1L) * settings.get(NodeSettings.LANES));
    }

    /** What one lane's open segments may hold together. */
    public static long mostOpenBytes(Settings settings) {
        return 3 * mostSegmentBytes(settings);
    }

    /** The lines that give another node this one's way to a store. Both or neither: without its endpoint, a URL is Amazon's. */
    public static List<String> linesFor(String url, Settings settings) {
        return Stream.of(ARCHIVE_URL, ARCHIVE_ENDPOINT)
                .filter(setting -> settings.get(ARCHIVE_URL).equals(url)
                        && !settings.get(setting).isEmpty())
                .map(setting -> setting.key() + "=" + settings.get(setting))
                .toList();
    }
}
