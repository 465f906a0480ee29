package io.weft.core.topic;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.weft.core.broker.TopicRegistration;
import io.weft.core.broker.TopicRegistration.RegisterTopics;
import io.weft.core.broker.TopicRegistration.TopicsDeleted;
import io.weft.core.context.SettingsInForce;
import io.weft.core.epoch.Epoch;
import io.weft.core.host.Settings;
import io.weft.core.root.Growth;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.settings.KafkaSettings;
import io.weft.core.settings.SharedSetting;
import io.weft.core.topic.OldTopicList.UnlistTopics;
import io.weft.core.topic.TopicStore.SavedTopics;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.DeleteTopics;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.publish.ListTopics;
import io.weft.protocol.topic.Rebased;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.topic.TopicMessages.AskTopics;
import io.weft.protocol.topic.TopicMessages.ChangeTopics;
import io.weft.protocol.topic.TopicMessages.DescribeTopics;
import io.weft.protocol.topic.TopicMessages.Refusals;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's topics. Ordering does not depend on them, but the topic index is a function of the log and of them.
 *
 * <p>Earlier releases kept only names here, and partitions in a group. Once the cluster has format 4, one command <i>adopts</i> both,
 * and gives every topic the log's end as its base. Until then topics are listed as before, and cannot be changed.
 *
 * <p>A deletion is <i>settled</i> once {@link DeletionCheck} has found where the topic's messages end. Until then the topic's settings
 * and files stay, and its name is not used again.
 */
public final class TopicRegistry implements RootPart {
    static final Failure ADOPTED = new Failure(Failure.Code.FENCED, "the root has adopted the topics");
    static final Failure UNSETTLED = new Failure(
            Failure.Code.UNAVAILABLE,
            "the cluster has yet to see whether a deleted topic has more messages, as in an open transaction: try again");

    private static final Failure NOT_ADOPTED =
            new Failure(Failure.Code.UNAVAILABLE, "the root has yet to read its table of topics: try again");
    private static final Failure AWAITS_LISTENERS = new Failure(
            Failure.Code.UNAVAILABLE,
            "topics wait for the kafka.partitions of every Kafka listener: start or remove those that are down,"
                    + " or set it with `weft admin settings`");
    private static final int NAMES_ONLY = 1;
    private static final int WITH_RECORDS = 2;

    private final RootState root;
    private final MemoryShare memory;
    private final OldTopicList old;
    private final DeletionWaiters waiters = new DeletionWaiters(this);

    private final WantedTopics wanted = new WantedTopics();
    private Supplier<@Nullable Failure> awaitedSettings = () -> null;
    private BiFunction<String, Integer, long[]> earlierLosses = (topic, partitions) -> new long[0];
    private BiConsumer<@Nullable Topic, Topic> observer = (before, after) -> {};
    private ToLongFunction<String> keptFrom = topic -> 0;
    private ToLongFunction<Topic> cleanTo = topic -> 0;
    private OwnerLimit owners = OwnerLimit.NONE;
    private @Nullable TopicStore store;

    /** Takes over the names, and the entries of the listeners' group. Only the first counts. An old cluster may have stored no settings yet. */
    @Tag(0x70C1A020)
    record AdoptTopics(List<Offset> entries, int defaultPartitions) implements Request<Done>, Upgrade.Format4 {}

    /** The fact that the root has done so, when this was the log's end. */
    @Tag(0x70C1A021)
    public record TopicsAdopted(long position) {}

    /** The root's command for a {@link ChangeTopics}. */
    @Tag(0x70C1A022)
    public record EditTopics(List<TopicChange> changes, boolean checkOnly)
            implements Request<Refusals>, Upgrade.Format4 {}

    /** The root's command for a {@link DeleteTopics}. */
    @Tag(0x70C1A023)
    record DeleteEmptyTopics(List<String> topics) implements Request<DeleteTopics.Outcome>, Upgrade.Format4 {}

    /** A deleted topic has a message that its deletion did not know. It comes back as it was, unless its name has been used since. */
    @Tag(0x70C1A024)
    public record ReviveTopic(String name, long version) implements Request<Done>, Upgrade.Format4 {}

    /** The root's command for a {@code WithholdTopics}. */
    @Tag(0x70C1A072)
    record WithholdNames(List<String> topics) implements Request<Done>, Upgrade.Format7 {}

    /** For a node that has no copy of the table. */
    @Tag(0x70C1A0F2)
    record AskRecords(List<String> topics) implements Request<Records> {
        @Override
        public int release() {
            return 6;
        }
    }

    record Records(List<Topic> found) {}

    @Tag(0x70C1A025)
    record SettleDeletions(List<Settlement> topics) implements Request<Done>, Upgrade.Format5 {}

    /** One past the last message of a deleted topic's record, and one past the last that no floor hides, or 0. */
    @Sized
    record Settlement(String topic, long version, long end, long shownEnd) {}

    public TopicRegistry(RootState root, MemoryShare memory) {
        this.memory = memory;
        this.root = root;
        this.old = new OldTopicList(root);
    }

    public static boolean isAdopted(ClusterView view) {
        return view.facts().containsKey(Wire.tag(TopicsAdopted.class));
    }

    public boolean isAdopted() {
        return store != null;
    }

    public OldTopicList oldList() {
        return old;
    }

    /** {@code cause} says why a new cluster's settings, which give a topic its partitions, may still change. */
    public void awaitSettings(Supplier<@Nullable Failure> cause) {
        awaitedSettings = cause;
    }

    public void limitOwners(OwnerLimit limit) {
        owners = limit;
    }

    /** {@code ends} gives, for a topic and its number of partitions, one past the last message that each has lost before the adoption. */
    public void inheritLosses(BiFunction<String, Integer, long[]> ends) {
        earlierLosses = ends;
    }

    /** {@code position} gives the one below which neither the log nor the archive holds a message of a topic. */
    public void locateKept(ToLongFunction<String> position) {
        keptFrom = position;
    }

    /** {@code position} gives the one below which compaction has left no key of a topic twice. */
    public void locateClean(ToLongFunction<Topic> position) {
        cleanTo = position;
    }

    /** From the command that lists a topic's tidied files, which may lack what the floors hide as far as it is clean now. */
    public void onCleaned(String name) {
        Topic topic = find(name);
        if (topic != null
                && topic.reach() != null
                && cleanTo.applyAsLong(topic) > topic.reach().position()) {
            editor().put(topic);
        }
    }

    /** The names of the topics whose deletion is not settled. */
    public Set<String> unsettled() {
        return store == null ? Set.of() : store.unsettled();
    }

    /** The listener gets a topic's record before and after each change, within the command that makes it. */
    public void observe(BiConsumer<@Nullable Topic, Topic> listener) {
        observer = listener;
    }

    /** By name, with the deleted ones. There are none before the adoption. */
    public Collection<Topic> all() {
        return store == null ? List.of() : store.all();
    }

    public ListTopics.Names names() {
        return new ListTopics.Names(
                store == null
                        ? old.all()
                        : all().stream()
                                .filter(topic -> !topic.isDeleted())
                                .map(Topic::name)
                                .toList());
    }

    @Override
    public String name() {
        return "topics";
    }

    @Override
    public void register(Requests requests) {
        requests.command(RegisterTopics.class, this::use);
        requests.command(UnlistTopics.class, old::delete);
        requests.command(AdoptTopics.class, this::adopt);
        requests.command(
                EditTopics.class,
                edit -> new TopicEditor(root, store(), owners, cleanTo, edit.checkOnly).change(edit.changes));
        requests.command(DeleteEmptyTopics.class, this::deleteEmpty);
        requests.command(ReviveTopic.class, this::revive);
        requests.command(SettleDeletions.class, this::settle);
        requests.command(WithholdNames.class, command -> {
            command.topics.forEach(store()::withhold);
            return new Done();
        });
        requests.query(ListTopics.class, this::list);
        requests.query(
                AskRecords.class,
                ask -> new Records(ask.topics.stream()
                        .flatMap(name -> Stream.ofNullable(find(name)))
                        .toList()));
        requests.query(
                TopicRegistration.AskLiveTopics.class,
                ask -> new TopicRegistration.LiveTopics(
                        TopicRegistration.TopicsDeleted.versionIn(root.view()),
                        names().topics().stream()
                                .filter(name -> !isConditional(name))
                                .toList()));
        requests.query(
                AskTopics.class,
                ask -> store().page(
                                ask, root.end(), root.nextEpoch(), root.view().fact(Rebased.class)));
        requests.routes().onRequest(DescribeTopics.class, waiters::await);
    }

    @Override
    public void onSiteChanged() {
        store().restampDeletions(root.view().version());
        onCutLoaded(true);
    }

    @Override
    public @Nullable Object changeMark() {
        return store == null ? null : List.of(store, store.changes());
    }

    /** Any topic may have been deleted. */
    @Override
    public void onCutLoaded(boolean changed) {
        if (changed) {
            root.change(ViewChange.FactSet.of(TopicsDeleted.of(root.view(), List.of())));
        }
    }

    @Override
    public void lead(Leadership leadership) {
        waiters.lead(leadership);
    }

    /** A new cluster's first topics wait for the adoption, so that their offsets begin at 0, and for its settings. */
    @Override
    public @Nullable Failure admit(Request<?> command) {
        if (store == null && root.end() > 0) {
            return refusalInUpgrade(command);
        }
        boolean creates = command instanceof RegisterTopics || command instanceof EditTopics;
        if (!creates || root.end() > 0) {
            return null;
        }
        return store == null ? NOT_ADOPTED : awaitedSettings.get();
    }

    @Override
    public Growth growthBy(Request<?> command) {
        return store == null ? Growth.NONE : TopicGrowth.of(command, store);
    }

    /**
     * The adoption fixes the partitions of the old messages for good, so it must carry the cluster's own number. After release 0.1
     * there is none until every listener has reported its file.
     */
    private @Nullable Failure refusalInUpgrade(Request<?> command) {
        if (!(command instanceof AdoptTopics || command instanceof EditTopics)) {
            return null;
        }
        Settings inForce = SettingsInForce.of(root.view());
        if (!inForce.has(KafkaSettings.PARTITIONS)) {
            return root.view().members().values().stream().anyMatch(SharedSetting::servesKafka)
                    ? AWAITS_LISTENERS
                    : null;
        }
        return command instanceof AdoptTopics adopt && adopt.defaultPartitions != inForce.get(KafkaSettings.PARTITIONS)
                ? NOT_ADOPTED
                : null;
    }

    @Override
    public void onFormatRaised(int format) {
        if (store != null) {
            store.onFormatRaised(format, root.end());
        }
    }

    /** From a command that begins a range of positions as offsets. No consumer gets such an offset of what is gone now. */
    public void onRenumbered(long from) {
        for (Topic topic : root.view().hasFormat(5) ? List.copyOf(all()) : List.<Topic>of()) {
            long start = topic.settings().outlivesLog() ? 0 : ArchiveBounds.logStart(root.view());
            if (!topic.isDeleted() && Math.max(start, topic.highestFloor()) > from) {
                store().put(topic.renumberedFrom(from, start));
            }
        }
    }

    @Override
    public void onEpoch(Epoch epoch) {
        memory.count(store == null ? 0 : store.bytes());
    }

    /** A deletion that is not settled is checked against the log again. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        if (store == null) {
            Wire.write(out.writeByte(NAMES_ONLY), ListTopics.Names.class, names());
        } else {
            Wire.write(out.writeByte(WITH_RECORDS), SavedTopics.class, store.save());
        }
    }

    @Override
    public void load(ByteBuf in) {
        int version = in.readByte();
        MalformedException.require(version == NAMES_ONLY || version == WITH_RECORDS, "unknown version of the topics");
        old.set(version == NAMES_ONLY ? Wire.read(in, ListTopics.Names.class).topics() : List.of());
        store = version == NAMES_ONLY ? null : new TopicStore(Wire.read(in, SavedTopics.class)).observedBy(observer);
    }

    private ListTopics.Names list(ListTopics query) {
        if (query.beforeAdoption() && store != null) {
            throw new Refusal(ADOPTED.code(), ADOPTED.message());
        }
        return names();
    }

    private TopicRegistration.Registered use(RegisterTopics request) {
        Set<String> held = store == null ? Set.of() : editor().holdBack(request.topics(), request.viewVersion());
        held.forEach(name -> wanted.note(store(), name, request.viewVersion()));
        waiters.wake();
        List<String> used = request.topics().stream()
                .filter(name -> !held.contains(name))
                .filter(name -> !(request.unlessWithheld() && store != null && store.isWithheld(name)))
                .toList();
        boolean hasRoom = store == null ? old.add(request) : editor().use(used, request.quota(), request.owner());
        boolean takesIds = store != null && request.viewVersion() > 0;
        List<String> listed = hasRoom
                ? request.topics()
                : takesIds ? used.stream().filter(store()::isLive).toList() : names().topics();
        return new TopicRegistration.Registered(
                hasRoom ? List.of() : listed,
                listed.stream().filter(this::isConditional).toList(),
                !hasRoom,
                request.topics().stream()
                        .filter(name -> isConditional(name) && !store().isLive(name))
                        .toList(),
                List.copyOf(held),
                takesIds && !hasRoom ? store().liveIds() : new long[0]);
    }

    boolean isWanted(String name) {
        return wanted.has(store(), name);
    }

    private boolean isConditional(String name) {
        return isAdopted() && store().isConditional(name);
    }

    private Done adopt(AdoptTopics command) {
        if (store == null) {
            TopicStore adopted = new TopicStore().observedBy(observer);
            OldTopics.deletedHashes(command.entries).forEach(adopted::markUsed);
            for (Topic topic : OldTopics.of(old.all(), command.entries, command.defaultPartitions, root.end())) {
                adopted.put(topic.withFloors(0, earlierLosses.apply(topic.name(), topic.partitions())));
            }
            store = adopted;
            if (root.view().hasFormat(7)) {
                adopted.onFormatRaised(7, root.end());
            }
            old.set(List.of());
            root.change(ViewChange.FactSet.of(new TopicsAdopted(root.end())));
            root.markEpoch();
        }
        return new Done();
    }

    /** Its sender has not checked that they are empty. A revival would mend that, but not bring back the archive's files. */
    private DeleteTopics.Outcome deleteEmpty(DeleteEmptyTopics command) {
        editor().change(command.topics.stream()
                .filter(name -> Stream.ofNullable(find(name))
                        .noneMatch(topic -> topic.settings().outlivesLog()))
                .<TopicChange>map(topic -> new TopicChange.DeleteEmpty(topic, 0))
                .toList());
        return new DeleteTopics.Outcome(
                command.topics.stream().filter(topic -> !store().isLive(topic)).toList(), List.of());
    }

    private Done revive(ReviveTopic command) {
        Topic topic = stillDeleted(command.name, command.version);
        if (topic != null) {
            editor().put(topic.withDeleted(Topic.NOT_DELETED));
            waiters.wake();
        }
        return new Done();
    }

    /** The floor hides nothing more, but lets a later topic of the name begin afresh. */
    private Done settle(SettleDeletions command) {
        TopicEditor editor = editor();
        for (Settlement found : command.topics) {
            Topic topic = stillDeleted(found.topic, found.version);
            if (topic == null || !unsettled().contains(found.topic)) {
                continue;
            }
            if (found.shownEnd > keptFrom(found.topic)) {
                editor.put(topic.withDeleted(Topic.NOT_DELETED));
            } else {
                store().settle(requireNonNull(store().deletion(found.topic)), found.end);
                editor.put(editor.raised(topic, topic.deleted(), new long[0]));
            }
        }
        waiters.wake();
        return new Done();
    }

    /** The record, if the deletion that this version of it showed still stands. */
    private @Nullable Topic stillDeleted(String name, long version) {
        Topic topic = find(name);
        if (topic == null || !topic.isDeleted()) {
            return null;
        }
        TopicStore.Deletion deletion = store().deletion(name);
        return (deletion == null ? version == topic.version() : version >= deletion.version()) ? topic : null;
    }

    boolean hasConditional() {
        return store != null && store.hasConditional();
    }

    long keptFrom(String name) {
        return keptFrom.applyAsLong(name);
    }

    Collection<Topic> withRetention() {
        return store == null ? List.of() : store.withRetention();
    }

    public @Nullable Topic find(String name) {
        return store().find(name);
    }

    TopicEditor editor() {
        return new TopicEditor(root, store(), owners, cleanTo, false);
    }

    private TopicStore store() {
        if (store == null) {
            throw new Refusal(NOT_ADOPTED.code(), NOT_ADOPTED.message());
        }
        return store;
    }
}
