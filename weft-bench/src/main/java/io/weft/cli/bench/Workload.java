package io.weft.cli.bench;

import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The load to offer. Each setting is a key of a workload file and a flag of {@code weft bench}. Immutable. */
public final class Workload {
    /** How the members of one reader share its work. */
    public enum Read {
        PLAIN,
        GROUP,
        SHARED,
        SHARES;

        boolean commits() {
            return this == GROUP || this == SHARED;
        }
    }

    /** Which of the client's two ways to publish is used. */
    public enum Api {
        BATCH,
        FUTURES
    }

    /** One size of a mix, and how often it is drawn. */
    record Size(int bytes, double weight) {}

    static final Setting<Integer> PUBLISHERS = Setting.number("publishers", 1000, 0, 4_000_000, "Publishers.");
    static final Setting<Integer> RATE = Setting.number(
            "rate", 0, 0, 1_000_000_000, "Messages a second in all, open loop. 0 is as many as the cluster takes.");
    static final Setting<List<Size>> SIZE = new Setting<>(
            "size", "1024", "Bytes in a value, or a mix with weights: 100:70,1KiB:25,64KiB:5.", Workload::sizes);
    static final Setting<Integer> BATCH = Setting.number("batch", 64, 1, 100_000, "Messages that fall due together.");
    static final Setting<Integer> BATCHING = Setting.number(
            "batching",
            0,
            0,
            4_000_000,
            "Only this many, the heaviest, send batches, and the rest single messages. 0 is all.");
    static final Setting<Integer> READERS =
            Setting.number("readers", 1, 0, 10_000, "Readers or groups, each of which reads everything.");
    static final Setting<Integer> SECONDS = Setting.number("seconds", 10, 1, 604_800, "Seconds that are measured.");
    static final Setting<Integer> WARMUP =
            Setting.number("warmup", 3, 0, 3600, "Seconds of the same load before that: checked, but not measured.");
    static final Setting<Integer> DRAIN =
            Setting.number("drain", 30, 1, 3600, "Seconds to wait afterwards for outcomes, and again for readers.");
    static final Setting<Double> SKEW = exponent("skew", "1", "Zipf exponent of the publishers' rates. 0 is even.");
    static final Setting<Integer> KEYS = Setting.number("keys", 0, 0, 10_000_000, "Distinct keys. 0 is no key.");
    static final Setting<Double> KEY_SKEW = exponent("key-skew", "1", "Zipf exponent of the keys.");
    static final Setting<Integer> TOPICS = Setting.number(
            "topics", 1, 1, 1 << 16, "Topics, which batches are spread over evenly. Above 64, a multiple of it.");
    static final Setting<Integer> FIRST_TOPIC = Setting.number(
            "first-topic", 0, 0, 1_000_000, "The number of the first topic, so that processes can have their own.");
    static final Setting<Integer> BURST_FACTOR = Setting.number(
            "burst-factor", 1, 1, 1000, "How many times faster a burst is than the rest. The rate stays the mean.");
    static final Setting<Long> BURST_EVERY = Setting.duration("burst-every", "1s", "From one burst to the next.");
    static final Setting<Long> BURST_LENGTH = Setting.duration("burst-length", "100ms", "Length of a burst.");
    static final Setting<Integer> CHURN =
            Setting.number("churn", 0, 0, 1_000_000, "Publishers replaced by new ones each second.");
    static final Setting<Boolean> OWN_CONNECTIONS =
            Setting.flag("own-connections", false, "Give each publisher connections of its own.");
    static final Setting<Integer> READER_CLIENTS = Setting.number(
            "reader-clients", 1, 1, 4096, "Spread the readers over this many clients, as if each were a process.");
    static final Setting<Api> API =
            choice("api", Api.BATCH, "batch, or futures for a future for each message and batching by the client.");
    static final Setting<String> COMPRESSION = new Setting<>("compression", "none", "none, lz4 or zstd.", text -> {
        expect(List.of("none", "lz4", "zstd").contains(text), "none, lz4 or zstd");
        return text;
    });
    static final Setting<Integer> COMPRESSIBLE =
            Setting.number("compressible", 0, 0, 100, "The percentage of a value that is the same in all of its size.");
    static final Setting<Read> READ = choice(
            "read",
            Read.PLAIN,
            "What a reader is: plain, group (exclusive), shared (a group that splits the keys), or shares (plain"
                    + " readers that split the keys).");
    static final Setting<List<Integer>> MEMBERS = new Setting<>(
            "members",
            "1",
            "Members of each reader, with a thread each, or a list that readers take in turn: 1,4,16.",
            Workload::memberCounts);
    static final Setting<Integer> READ_TOPICS =
            Setting.number("read-topics", 0, 0, 1 << 16, "Topics that each reader asks for. 0 is no filter.");
    static final Setting<Boolean> REPLAY =
            Setting.flag("replay", false, "Read from the start of the log, not from its end.");
    static final Setting<Integer> LATE_READERS = Setting.number(
            "late-readers", 0, 0, 10_000, "So many of the readers begin only after the warm-up, and must catch up.");
    static final Setting<Integer> CRASHING_READERS = Setting.number(
            "crashing-readers",
            0,
            0,
            10_000,
            "So many other groups take turns to have a member die and be replaced, one a second.");
    static final Setting<Integer> GAP = Setting.number(
            "gap", 0, 0, 25, "Seconds for which the first measured batch is lost on its way, while later ones arrive.");
    static final Setting<String> GROUP = new Setting<>(
            "group",
            "",
            "Names the groups NAME-0 and so on, so that processes can share them. Only weft check then finds skips.",
            text -> text);
    static final Setting<Boolean> ONE_CLOCK = Setting.flag(
            "one-clock",
            false,
            "Also time the messages of other processes with this flag. They must be on this machine.");
    static final Setting<String> USE_RELAYS =
            new Setting<>("use-relays", "auto", "auto, or true or false for the readers' useRelays.", text -> {
                expect(List.of("auto", "true", "false").contains(text), "auto, true or false");
                return text;
            });
    static final Setting<Integer> THREADS =
            Setting.number("threads", 0, 0, 256, "Threads that generate load. 0 is one for every 6 to 8 cores.");
    static final Setting<Long> IN_FLIGHT = Setting.bytes(
            "in-flight",
            "0",
            0,
            1L << 40,
            "Most bytes without an outcome; the rest waits, timed. 0 is 512MiB with a rate and 96MiB without.");
    static final Setting<Integer> SEED =
            Setting.number("seed", 1, 0, Integer.MAX_VALUE, "Seed of the schedule, sizes and keys.");

    static final List<Setting<?>> ALL = List.of(
            PUBLISHERS,
            RATE,
            SIZE,
            BATCH,
            BATCHING,
            READERS,
            SECONDS,
            WARMUP,
            DRAIN,
            SKEW,
            KEYS,
            KEY_SKEW,
            TOPICS,
            FIRST_TOPIC,
            BURST_FACTOR,
            BURST_EVERY,
            BURST_LENGTH,
            CHURN,
            OWN_CONNECTIONS,
            READER_CLIENTS,
            API,
            COMPRESSION,
            COMPRESSIBLE,
            READ,
            MEMBERS,
            READ_TOPICS,
            REPLAY,
            LATE_READERS,
            CRASHING_READERS,
            GAP,
            GROUP,
            ONE_CLOCK,
            USE_RELAYS,
            THREADS,
            IN_FLIGHT,
            SEED);

    private final Settings settings;

    private Workload(Map<String, String> values) {
        settings = new Settings(values);
    }

    /** The main job: 1,000 Zipf publishers, batches of 64 messages of 1 KiB, and one reader. */
    public static Workload defaults() {
        return new Workload(Map.of());
    }

    /** A copy with one setting changed. Throws {@link IllegalArgumentException} for an unknown key or a wrong value. */
    public Workload with(String key, Object value) {
        Setting<?> setting = ALL.stream()
                .filter(each -> each.key().equals(key))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException(
                        "'" + key + "' is not a workload key; weft bench --help lists them"));
        Map<String, String> values = new TreeMap<>(settings.values());
        values.put(key, String.valueOf(value));
        Workload changed = new Workload(values);
        changed.get(setting);
        return changed;
    }

    /** The same for each KEY=VALUE of a line, with spaces between them. */
    Workload withAll(String line) {
        Workload changed = this;
        for (String pair : line.isBlank() ? new String[0] : line.strip().split("\\s+", -1)) {
            String[] parts = pair.split("=", 2);
            expect(parts.length == 2, "KEY=VALUE, not '" + pair + "'");
            changed = changed.with(parts[0], parts[1]);
        }
        changed.validate();
        return changed;
    }

    <T> T get(Setting<T> setting) {
        return settings.get(setting);
    }

    /** Throws {@link IllegalArgumentException} if settings contradict one another. */
    void validate() {
        require(get(PUBLISHERS) + get(READERS) > 0, "there is nothing to do with no publishers and no readers");
        require(get(READ_TOPICS) <= get(TOPICS), "read-topics is more than topics");
        require(get(TOPICS) % tags() == 0, "above 64, topics must be a multiple of 64");
        require(get(READ_TOPICS) % (get(TOPICS) / tags()) == 0, "read-topics must be whole 64ths of so many topics");
        require(laggards() <= get(READERS), "late-readers and crashing-readers are more than readers");
        require(
                get(READ).commits() || (get(CRASHING_READERS) == 0 && get(GROUP).isEmpty()),
                "crashing-readers and group need read to be group or shared");
        require(
                get(GAP) == 0
                        || (get(API) == Api.BATCH
                                && get(COMPRESSION).equals("none")
                                && smallestBytes() >= Payloads.LABEL_BYTES),
                "gap needs api batch, no compression, and values of 32 bytes or more");
        require(get(BURST_LENGTH) <= get(BURST_EVERY), "burst-length is longer than burst-every");
        require(
                get(MEMBERS).equals(List.of(1)) || get(READ) != Read.PLAIN,
                "members needs read to be group, shared or shares");
        require(get(KEYS) == 0 || smallestBytes() >= Payloads.LABEL_BYTES, "keys need values of 32 bytes or more");
    }

    /** How many messages fall due together for a publisher. The heaviest has rank 0. */
    int batchOf(int rank) {
        return get(BATCHING) == 0 || rank < get(BATCHING) ? get(BATCH) : 1;
    }

    /** The checker tells up to 64 topics apart. A topic's tag is its index modulo that. */
    int tags() {
        return Math.min(Long.SIZE, get(TOPICS));
    }

    /** So many readers, the first, are late or crash. Their waits are timed apart from the others'. */
    int laggards() {
        return get(LATE_READERS) + get(CRASHING_READERS);
    }

    int membersOf(int reader) {
        List<Integer> counts = get(MEMBERS);
        return counts.get(reader % counts.size());
    }

    int smallestBytes() {
        return get(SIZE).stream().mapToInt(Size::bytes).min().orElseThrow();
    }

    int largestBytes() {
        return get(SIZE).stream().mapToInt(Size::bytes).max().orElseThrow();
    }

    /** Every setting with the value in force, for the record. */
    Map<String, String> describe() {
        Map<String, String> values = new LinkedHashMap<>();
        ALL.forEach(each -> values.put(each.key(), settings.values().getOrDefault(each.key(), each.defaultText())));
        return values;
    }

    private static List<Size> sizes(String text) {
        Setting<Long> bytes = Setting.bytes("size", "", 0, 4 << 20, "");
        List<Size> sizes = new ArrayList<>();
        for (String part : text.split(",", -1)) {
            String[] fields = part.split(":", 2);
            double weight = fields.length == 1 ? 1 : decimal(fields[1].strip());
            expect(weight > 0, "a weight above zero after the colon");
            sizes.add(new Size(bytes.parser().apply(fields[0].strip()).intValue(), weight));
        }
        return sizes;
    }

    private static List<Integer> memberCounts(String text) {
        Setting<Integer> count = Setting.number("members", 1, 1, 256, "");
        return Arrays.stream(text.split(",", -1))
                .map(part -> count.parser().apply(part.strip()))
                .toList();
    }

    private static Setting<Double> exponent(String key, String defaultText, String description) {
        return new Setting<>(key, defaultText, description, text -> {
            expect(decimal(text) >= 0 && decimal(text) <= 10, "a number from 0 to 10");
            return decimal(text);
        });
    }

    private static double decimal(String text) {
        return text.matches("\\d{1,9}(\\.\\d+)?") ? Double.parseDouble(text) : -1;
    }

    private static <T extends Enum<T>> Setting<T> choice(String key, T defaultValue, String description) {
        T[] values = defaultValue.getDeclaringClass().getEnumConstants();
        List<String> names = Arrays.stream(values)
                .map(value -> value.name().toLowerCase(Locale.ROOT))
                .toList();
        return new Setting<>(key, names.get(defaultValue.ordinal()), description, text -> {
            expect(names.contains(text), "one of " + String.join(", ", names));
            return values[names.indexOf(text)];
        });
    }

    private static void expect(boolean condition, String expected) {
        require(condition, "expected " + expected);
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }

    boolean hasSingleMessages() {
        return get(BATCH) == 1 || (get(BATCHING) > 0 && get(BATCHING) < get(PUBLISHERS));
    }
}
