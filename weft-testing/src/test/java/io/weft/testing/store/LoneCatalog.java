package io.weft.testing.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.Catalog;
import io.weft.core.context.SettingsInForce;
import io.weft.core.epoch.Epoch;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Settings;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.RequestedTrim;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Routes;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The production catalog on a root that needs no consensus and has no shards, so that a test can play both. */
public final class LoneCatalog implements RootState, Requests {
    private final Map<Class<?>, Function<Object, Object>> handlers = new HashMap<>();
    private final int faults;
    private final Catalog catalog;
    private ClusterView view = ClusterView.EMPTY;
    private long confirmed;
    private long end;

    LoneCatalog(int faults, Settings settings) {
        this(faults, settings, MemoryBudget.unlimited());
    }

    LoneCatalog(int faults, Settings settings, MemoryBudget memory) {
        this.faults = faults;
        this.catalog = new Catalog(this, settings, memory.share(MemoryUse.CATALOG));
        catalog.register(this);
        change(ViewChange.FactSet.of(new Upgrade.Finished(Upgrade.NEWEST_FORMAT)));
        putInForce(settings.values());
    }

    /** One that replays an old log, which has given out so many positions. */
    public static LoneCatalog inFormat(int format, long end, Settings settings) {
        LoneCatalog root = new LoneCatalog(1, settings);
        root.change(ViewChange.FactSet.of(new Upgrade.Finished(format)));
        root.end = end;
        return root;
    }

    void putInForce(Map<String, String> values) {
        change(ViewChange.FactSet.of(new SettingsInForce(values.entrySet().stream()
                .filter(value -> value.getKey().startsWith("retention."))
                .map(value -> new SettingText(value.getKey(), value.getValue()))
                .toList())));
    }

    public Catalog catalog() {
        return catalog;
    }

    /** Applies a command or answers a query, or throws a {@link Refusal}. */
    @SuppressWarnings("unchecked")
    public <R> R ask(Request<R> request) {
        return (R) handlers.get(request.getClass()).apply(request);
    }

    Replica join(int node) {
        declareDead(node);
        long incarnation = view.version() + 1;
        set(new Member(
                node, incarnation, "n" + node + ":1", "", "n" + node, "", List.of(Role.BROKER), true, false, false));
        return new Replica(node, incarnation);
    }

    void declareDead(int node) {
        Member member = view.members().get(node);
        if (member != null && member.up()) {
            set(changed(member, false, member.draining()));
            catalog.onMembersLost(List.of(member));
        }
    }

    void drain(int node) {
        set(changed(view.members().get(node), true, true));
    }

    /** Plays the leader's part in an admin's trim, for one step, and returns the log's start. */
    long trim(long position) {
        change(ViewChange.FactSet.of(new RequestedTrim(position)));
        return trimWhatIsDue();
    }

    /** There is no topic index to wait for. */
    long trimWhatIsDue() {
        catalog.retention().trim(catalog.retention().reach(catalog.retention().due()));
        return view.start();
    }

    /** Gives a record the next position, unless its segment has been closed. */
    boolean order(RecordRef record) {
        boolean open = catalog.reference(record, end);
        end += open ? 1 : 0;
        return open;
    }

    /** Has every shard confirm a view. */
    void confirm(long viewVersion) {
        confirmed = viewVersion;
        ByteBuf epoch = Unpooled.buffer();
        Epoch.begin(epoch, 0, end, 0, 0);
        catalog.onEpoch(Epoch.read(epoch));
    }

    /** Replaces the catalog's state with its own snapshot, and returns the snapshot. */
    ByteBuf reload() {
        ByteBuf snapshot = Unpooled.buffer();
        catalog.save(snapshot);
        catalog.blocks().forEach(snapshot::writeBytes);
        ByteBuf in = snapshot.duplicate();
        catalog.load(in);
        catalog.loadBlocks(in);
        return snapshot;
    }

    private void set(Member member) {
        change(new ViewChange.MemberSet(member));
    }

    private static Member changed(Member old, boolean up, boolean draining) {
        return old.with(old.incarnation(), up, draining);
    }

    @Override
    public <R, Q extends Request<R>> void command(Class<Q> type, Function<Q, R> apply) {
        handlers.put(type, request -> apply.apply(type.cast(request)));
    }

    @Override
    public <R, Q extends Request<R>> void query(Class<Q> type, Function<Q, R> answer) {
        command(type, answer);
    }

    @Override
    public Routes routes() {
        return new Routes();
    }

    @Override
    public ClusterView view() {
        return view;
    }

    @Override
    public long change(ViewChange change) {
        view = view.with(change);
        return view.version();
    }

    @Override
    public void markEpoch() {}

    @Override
    public long nextEpoch() {
        return 0;
    }

    @Override
    public long end() {
        return end;
    }

    @Override
    public long wallMs() {
        return 0;
    }

    @Override
    public int faults() {
        return faults;
    }

    @Override
    public long viewConfirmedByShards() {
        return confirmed;
    }
}
