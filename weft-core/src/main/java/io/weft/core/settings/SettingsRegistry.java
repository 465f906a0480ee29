package io.weft.core.settings;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.RackRule;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.SettingsMessages.ClusterSetting;
import io.weft.protocol.admin.SettingsMessages.ListSettings;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.admin.SettingsMessages.SettingsList;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The root's values of the {@link SharedSetting}s, and what each node's file says of them. Files only seed them. It keeps
 * true that once the log has a message, nothing but an admin's command changes a value.
 *
 * <ul>
 *   <li>While the log is empty a value is the largest in the files of the nodes that use it, whatever their order. The first message
 *       waits for the file of every node that is up and has a say.
 *   <li>A key that has no value by then, as after an upgrade from 0.1, gets it once all those nodes have reported their files.
 * </ul>
 *
 * <p>Values arrive parsed, so voters of different releases cannot read them differently.
 */
public final class SettingsRegistry implements RootPart {
    private static final int VERSION = 1;
    private static final String RETENTION_BYTES = StoreSettings.RETENTION_BYTES.key();

    private static final Failure UNREPORTED =
            new Failure(Failure.Code.UNAVAILABLE, "a node that has just joined has yet to report its settings");

    /** Fewer first voters than this do not speak for the nodes whose files lack a line. */
    private static final int LEAST_FOUNDERS = 3;

    private final RootState root;
    private final LegacyFileRules legacy;
    private final SortedMap<String, Value> values = new TreeMap<>();
    private final SortedSet<String> setByAdmin = new TreeSet<>();
    /** Most nodes have the same file, so a large cluster costs little. */
    private final Map<List<FileValue>, SortedSet<Integer>> nodesByFile = new LinkedHashMap<>();

    record Value(String key, String text, long number) {}

    /** {@code stated} is false for a default. */
    record FileValue(Value value, boolean stated) {}

    /** What a node's file gives for the keys that the node uses. A founder is one of the first voters. */
    @Tag(0xE9E9E0F0)
    record ReportFile(int node, long incarnation, boolean founder, List<FileValue> file)
            implements Request<Done>, Upgrade.Required {}

    @Tag(0x9EA41404)
    record SetValues(List<Value> values) implements Request<SettingsList>, Upgrade.Required {}

    private record SavedFile(List<FileValue> file, List<Integer> nodes) {}

    private record SavedSettings(List<Value> values, List<String> setByAdmin, List<SavedFile> files) {}

    /** What some nodes' files give for one key. */
    record Vote(Value value, boolean stated, SortedSet<Integer> nodes) {}

    public SettingsRegistry(RootState root) {
        this.root = root;
        this.legacy = new LegacyFileRules(root);
    }

    @Override
    public String name() {
        return "settings";
    }

    @Override
    public void register(Requests requests) {
        requests.command(ReportFile.class, this::onFile);
        requests.command(SetValues.class, this::set);
        requests.query(ListSettings.class, request -> list());
    }

    @Override
    public @Nullable Failure admitSlice() {
        boolean waits = isNew() && root.view().members().values().stream().anyMatch(this::owesFile);
        return waits ? UNREPORTED : null;
    }

    private boolean owesFile(Member member) {
        return member.up()
                && SharedSetting.ALL.stream().anyMatch(shared -> shared.usedBy().test(member))
                && !hasReported(member);
    }

    private boolean hasReported(Member member) {
        return nodesByFile.values().stream().anyMatch(nodes -> nodes.contains(member.id()));
    }

    private boolean haveAllReported(String key) {
        Predicate<Member> hasASay = SharedSetting.find(key)
                .filter(shared -> root.view().hasFormat(shared.format()))
                .map(SharedSetting::usedBy)
                .orElse(member -> true);
        return root.view().members().values().stream().filter(hasASay).allMatch(this::hasReported);
    }

    private boolean isNew() {
        return root.end() == 0 && root.view().hasFormat(3);
    }

    /** Release 0.6 took a value that has no effect with one copy. */
    @Override
    public void onFormatRaised(int format) {
        if (format == 7
                && !obstacle(List.copyOf(values.values()), root.view(), root.promisedFaults())
                        .isEmpty()) {
            put(new Value(StoreSettings.MIN_RACKS.key(), "1", 1));
            publish();
        }
    }

    @Override
    public void onMemberRemoved(int node) {
        if (root.view().hasFormat(2)) {
            forgetFile(node);
            values.remove(StoreSettings.retentionBytesKey(node));
            followFiles(Set.of());
        }
    }

    private Done onFile(ReportFile report) {
        if (!root.view().isUp(report.node, report.incarnation)) {
            throw new Refusal(Failure.Code.FENCED, "this incarnation of the node has ended");
        }
        if (!nodesByFile.getOrDefault(report.file, Collections.emptySortedSet()).contains(report.node)) {
            Set<String> changed = LegacyFileRules.changedKeys(forgetFile(report.node), report.file);
            nodesByFile.computeIfAbsent(report.file, file -> new TreeSet<>()).add(report.node);
            legacy.raisers(report.file, report.founder).forEach(this::raise);
            followFiles(changed);
        }
        return new Done();
    }

    /** Returns what the node's file gave. */
    private List<FileValue> forgetFile(int node) {
        List<FileValue> earlier = nodesByFile.entrySet().stream()
                .filter(file -> file.getValue().contains(node))
                .flatMap(file -> file.getKey().stream())
                .toList();
        nodesByFile.values().removeIf(nodes -> nodes.remove(node) && nodes.isEmpty());
        return earlier;
    }

    private void raise(Value value) {
        Value before = values.get(value.key);
        if (before != null && value.number > before.number && !setByAdmin.contains(value.key)) {
            put(value);
        }
    }

    private void followFiles(Set<String> changed) {
        boolean isEmpty = root.end() == 0;
        boolean everyMember =
                nodesByFile.values().stream().mapToInt(SortedSet::size).sum()
                        == root.view().members().size();
        votes().forEach((key, all) -> {
            List<Vote> votes = isNew() && foundersState(all)
                    ? all.stream().filter(Vote::stated).toList()
                    : all;
            Value largest = Collections.max(votes, Comparator.comparingLong(vote -> vote.value.number)).value;
            boolean allReported = everyMember || (root.view().hasFormat(3) && haveAllReported(key));
            boolean allStated = votes.stream().allMatch(Vote::stated);
            Value present = values.get(key);
            boolean adopts = present == null || isNew()
                    ? isEmpty || allReported
                    : legacy.replaces(
                            largest,
                            votes,
                            allReported,
                            changed.contains(key),
                            node -> node == 0 ? present : valueFor(node, present));
            if (adopts && !setByAdmin.contains(key)) {
                put(largest);
                if (key.equals(RETENTION_BYTES) && (allStated || !isEmpty)) {
                    keepLimitsBelow(largest, votes);
                }
            }
        });
        publish();
    }

    /** Whether every first voter's file has the line. Then a node that joins without it changes nothing. */
    private boolean foundersState(List<Vote> votes) {
        return IntStream.rangeClosed(1, Math.max(LEAST_FOUNDERS, 2 * root.faults() + 1))
                .allMatch(node -> votes.stream().anyMatch(vote -> vote.stated && vote.nodes.contains(node)));
    }

    /** Brokers with disks of different sizes were given different limits on purpose. */
    private void keepLimitsBelow(Value largest, List<Vote> votes) {
        for (Vote vote : votes) {
            if (vote.value.number < largest.number) {
                vote.nodes.forEach(node ->
                        put(new Value(StoreSettings.retentionBytesKey(node), vote.value.text, vote.value.number)));
            }
        }
    }

    private SortedMap<String, List<Vote>> votes() {
        SortedMap<String, List<Vote>> votes = new TreeMap<>();
        nodesByFile.forEach(
                (file, nodes) -> file.forEach(given -> votes.computeIfAbsent(given.value.key, key -> new ArrayList<>())
                        .add(new Vote(given.value, given.stated, nodes))));
        return votes;
    }

    /** Why one of the values would be shown and have no effect, or nothing. */
    static String obstacle(List<Value> values, ClusterView view, int promisedFaults) {
        boolean insists =
                values.stream().anyMatch(value -> value.key.equals(StoreSettings.MIN_RACKS.key()) && value.number > 1);
        return insists ? RackRule.whyNotInsisted(view, promisedFaults + 1) : "";
    }

    private SettingsList set(SetValues command) {
        String obstacle = obstacle(command.values, root.view(), root.promisedFaults());
        if (root.view().hasFormat(7) && !obstacle.isEmpty()) {
            throw new Refusal(Failure.Code.INVALID, obstacle);
        }
        for (Value value : command.values) {
            int node = StoreSettings.nodeOfRetentionKey(value.key);
            Member member = root.view().members().get(node);
            if (node != 0 && (member == null || !member.has(Role.BROKER))) {
                throw new Refusal(Failure.Code.NOT_FOUND, "there is no broker " + node + ": see `weft status`");
            }
        }
        // In this order, a limit for all brokers comes before those for single ones.
        command.values.stream().sorted(Comparator.comparing(Value::key)).forEach(value -> {
            put(value);
            setByAdmin.add(family(value.key));
        });
        publish();
        return list();
    }

    /** A limit for all brokers ends those for single ones. */
    private void put(Value value) {
        if (value.key.equals(RETENTION_BYTES)) {
            values.keySet().removeIf(key -> family(key).equals(RETENTION_BYTES));
        }
        values.put(value.key, value);
    }

    private static String family(String key) {
        return StoreSettings.nodeOfRetentionKey(key) == 0 ? key : RETENTION_BYTES;
    }

    private void publish() {
        SettingsInForce now = new SettingsInForce(values.values().stream()
                .map(value -> new SettingText(value.key, value.text))
                .toList());
        if (!now.equals(root.view().fact(SettingsInForce.class))) {
            root.change(ViewChange.FactSet.of(now));
        }
    }

    private SettingsList list() {
        SortedMap<String, List<Vote>> votes = votes();
        return new SettingsList(values.values().stream()
                .map(value -> new ClusterSetting(
                        value.key,
                        value.text,
                        setByAdmin.contains(family(value.key)),
                        votes.getOrDefault(value.key, List.of()).stream()
                                .filter(Vote::stated)
                                .flatMap(vote -> vote.nodes.stream()
                                        .filter(node -> vote.value.number != valueFor(node, value).number))
                                .sorted()
                                .toList()))
                .toList());
    }

    private Value valueFor(int node, Value common) {
        return common.key.equals(RETENTION_BYTES)
                ? values.getOrDefault(StoreSettings.retentionBytesKey(node), common)
                : common;
    }

    /** Each change of a setting takes effect in its own entry. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        List<SavedFile> files = nodesByFile.entrySet().stream()
                .map(entry -> new SavedFile(entry.getKey(), List.copyOf(entry.getValue())))
                .toList();
        Wire.write(
                out.writeByte(VERSION),
                SavedSettings.class,
                new SavedSettings(List.copyOf(values.values()), List.copyOf(setByAdmin), files));
    }

    @Override
    public void load(ByteBuf in) {
        MalformedException.require(in.readByte() == VERSION, "unknown version of the cluster's settings");
        SavedSettings saved = Wire.read(in, SavedSettings.class);
        values.clear();
        saved.values.forEach(value -> values.put(value.key, value));
        setByAdmin.clear();
        setByAdmin.addAll(saved.setByAdmin);
        nodesByFile.clear();
        saved.files.forEach(file -> nodesByFile.put(file.file, new TreeSet<>(file.nodes)));
    }
}
