package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.ShardRequests.ProducerBatches;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.OpenPublisher.Outcome;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.Stamps;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * All that is durable about one bucket: its publishers, its names, its transactors and its tenant's state. It is the unit that is
 * checkpointed and moved. An owner and a replay change it through the same methods, so they cannot drift apart.
 */
final class Bucket {
    // The optional parts of a saved bucket.
    private static final int HAS_TENANT = 1;
    private static final int HAS_LEASES = 2;
    private static final int HAS_CHARGES = 4;
    private static final int HAS_IDLE_MARKS = 8;
    private static final int HAS_TRANSACTORS = 16;
    private static final int HAS_OVERRULED = 32;

    final int number;
    final Notes notes = new Notes();
    final IdentityLeases leases = new IdentityLeases();
    final IdleMarks idleMarks = new IdleMarks();
    final TransactorTable transactors;

    private final Publishers publishers;
    private final ShardState<?> tenant;
    private final NameHistory history = new NameHistory();
    private final Map<String, Name> names = new LinkedHashMap<>();
    private final Int2ObjectMap<Name> namesBySlot = new Int2ObjectOpenHashMap<>(0);
    private final Int2ObjectMap<Change.Charged> chargesBySlot = new Int2ObjectLinkedOpenHashMap<>(0);
    private ShardState.@Nullable State<?> tenantState;
    private int kafkaNames;

    /**
     * A name, which keeps one row for all its identities.
     *
     * @param nonce that of the open which made the current identity, with the highest stamp of any
     * @param orderedBefore how many messages earlier identities had ordered
     * @param skipped how many messages the current identity has lost
     * @param term above 0 for a temporary name
     */
    record Name(String text, long firstId, long nonce, long orderedBefore, long skipped, int term) {
        int stamp() {
            return term > 0 ? Stamps.of(nonce) : Stamps.NONE;
        }
    }

    Bucket(int number, Publishers publishers, ShardState<?> tenant) {
        this.number = number;
        this.publishers = publishers;
        this.tenant = tenant;
        this.transactors = new TransactorTable(publishers, idleMarks);
    }

    int row(Name name) {
        return publishers.rowOf(name.firstId);
    }

    @Nullable
    Name name(String text) {
        return names.get(text);
    }

    @Nullable
    Name name(int row) {
        return namesBySlot.get(Buckets.slot(publishers.id(row)));
    }

    int names() {
        return names.size();
    }

    /** How many of them are for Kafka's producers. */
    int kafkaNames() {
        return kafkaNames;
    }

    /** Those whose counts are used after a recovery. Of the temporary ones, Kafka's producers are fenced by it. */
    List<Name> lastingNames() {
        return names.values().stream()
                .filter(name -> name.term == 0 || name.text.startsWith(OpenPublisher.HTTP_KEY))
                .toList();
    }

    /** The user among whose names this one counts. */
    long userOf(Name name) {
        Change.Charged charged = chargesBySlot.get(Buckets.slot(name.firstId));
        return userOf(name.text, publishers.principal(row(name)), charged == null ? 0 : charged.user());
    }

    static long userOf(String name, long principal, long charged) {
        return charged != 0 ? charged : principal != 0 ? principal : OpenPublisher.kafkaUser(name);
    }

    /** A name's latest identity. */
    long identity(Name name) {
        return publishers.id(row(name));
    }

    /** The name that has or had an identity, unless it has been deleted. */
    @Nullable
    Name nameOf(long id) {
        Name name = namesBySlot.get(Buckets.slot(id));
        return name != null && id >= name.firstId && id <= identity(name) ? name : null;
    }

    /** Whether an identity belonged to a name or a transactor that has been opened again since. */
    boolean wasFenced(long id) {
        Name name = nameOf(id);
        return name != null ? id != identity(name) : transactors.wasFenced(id);
    }

    /** The outcomes that are known of a name's earlier identities, oldest first. A position may be provisional. */
    List<Outcome> earlierOutcomes(Name name) {
        List<Outcome> unconfirmed = outcomes(row(name), name.orderedBefore, Long.MIN_VALUE, 0);
        long first = unconfirmed.isEmpty() ? Long.MAX_VALUE : unconfirmed.get(0).orderedBefore();
        List<Outcome> all = new ArrayList<>(history.outcomes(name.text));
        all.removeIf(outcome -> outcome.orderedBefore() >= first);
        all.addAll(unconfirmed);
        return all;
    }

    /** Tells of each Kafka producer's partition that has kept outcomes from one position up to another. */
    void findProducerBatches(Grants grants, long from, long to, Consumer<ProducerBatches> onFound) {
        for (Name name : kafkaNames == 0 ? List.<Name>of() : names.values()) {
            int kept = publishers.kept(row(name));
            long newest = kept == 0 ? Grants.LOST : grants.resolve(publishers.position(row(name), kept - 1));
            if (name.term == 0 || (newest >= 0 && newest < from)) {
                continue;
            }
            long[] positions = LongStream.concat(
                            history.outcomes(name.text).stream().mapToLong(Outcome::position),
                            IntStream.range(0, kept).mapToLong(i -> publishers.position(row(name), i)))
                    .map(grants::resolve)
                    .filter(position -> position >= from && position < to)
                    .toArray();
            if (positions.length > 0 && OpenPublisher.isKafkaProducers(name.text)) {
                onFound.accept(new ProducerBatches(name.text, positions));
            }
        }
    }

    boolean mayHaveBeenDeleted(Name name) {
        return name.term > 0 && history.mayHaveBeenDeleted(name.text, name.term, Stamps.NONE);
    }

    /** Whether an open would find no messages, although some of its stamp may have been ordered under its name. */
    boolean mayHaveForgotten(OpenPublisher open) {
        Name name = names.get(open.name());
        int stamp = Stamps.of(open.nonce());
        return stamp != Stamps.NONE
                && open.term() > 0
                && (name == null || open.term() > name.term || ordered(name) == 0)
                && history.mayHaveBeenDeleted(open.name(), open.term(), stamp);
    }

    /** Makes real every provisional position that has a grant. */
    void tidy(Grants grants) {
        publishers.tidy(number, grants);
        history.tidy(grants);
        transactors.tidy(grants);
    }

    boolean hasTenantState() {
        return tenantState != null;
    }

    ShardState.State<?> tenantState() {
        if (tenantState == null) {
            tenantState = tenant.newState();
        }
        return tenantState;
    }

    /** Replaces the tenant's state with a saved one. */
    void replaceTenantState(ByteBuf saved) {
        tenantState = null;
        tenantState().load(saved);
    }

    int earlierOutcomes() {
        return history.size();
    }

    /** Makes the publisher's next batch lost. */
    void skip(int row, int messages) {
        if (publishers.has(row, Publishers.STOP_AT_LOSS)) {
            publishers.set(row, Publishers.STOPPED);
            return;
        }
        publishers.append(row, messages, Grants.LOST);
        Name name = name(row);
        if (name != null) {
            put(new Name(name.text, name.firstId, name.nonce, name.orderedBefore, name.skipped + messages, name.term));
        }
    }

    void apply(Change change) {
        if (change instanceof Change.PublisherOpened opened) {
            open(opened);
        } else if (change instanceof Change.Leased leased) {
            leases.put(leased);
        } else if (change instanceof Change.Charged charged) {
            chargesBySlot.put(Buckets.slot(charged.publisher()), charged);
        } else if (change instanceof Change.Idle mark) {
            idleMarks.put(mark);
        } else if (change instanceof Change.ExpiredEarly expired) {
            leases.put(expired);
        } else if (change instanceof Change.PublisherEnded ended) {
            end(publishers.require(ended.publisher()), ended.confirmed());
        } else if (change instanceof Change.NameDeleted deleted) {
            Name name = names.remove(deleted.name());
            if (name == null) {
                throw new IllegalStateException("a record deletes the unknown name " + deleted.name());
            }
            history.onDeleted(name.text, name.term, name.stamp());
            kafkaNames -= OpenPublisher.isKafkaProducers(name.text) ? 1 : 0;
            notes.drop(name.firstId);
            idleMarks.drop(name.firstId);
            namesBySlot.remove(Buckets.slot(name.firstId));
            chargesBySlot.remove(Buckets.slot(name.firstId));
            publishers.remove(row(name));
        } else if (change instanceof Change.OutcomesForgotten forgotten) {
            history.keepAtMost(forgotten.kept());
        } else {
            tenantState().apply(((Change.TenantChanged) change).record());
        }
    }

    /** The outcomes that the name has kept are of later counts, so they go. */
    void setBack(CountsSetBack.Step step) {
        Name name = Objects.requireNonNull(names.get(step.name()));
        long before = name.orderedBefore - (ordered(name) - step.count());
        put(new Name(name.text, name.firstId, name.nonce, before, name.skipped, name.term));
        publishers.keepNewest(row(name), 0);
    }

    void save(ByteBuf out) {
        publishers.save(number, out);
        out.writeInt(names.size());
        names.values().forEach(name -> Wire.write(out, Name.class, name));
        history.save(out);
        out.writeByte((tenantState == null ? 0 : HAS_TENANT)
                | (leases.isEmpty() ? 0 : HAS_LEASES)
                | (chargesBySlot.isEmpty() ? 0 : HAS_CHARGES)
                | (idleMarks.isEmpty() ? 0 : HAS_IDLE_MARKS)
                | (transactors.isEmpty() ? 0 : HAS_TRANSACTORS)
                | (transactors.overruled.hasEpochs() ? HAS_OVERRULED : 0));
        if (!leases.isEmpty()) {
            leases.save(out);
        }
        if (!chargesBySlot.isEmpty()) {
            out.writeInt(chargesBySlot.size());
            chargesBySlot.values().forEach(charged -> Wire.write(out, Change.Charged.class, charged));
        }
        if (!idleMarks.isEmpty()) {
            idleMarks.save(out);
        }
        if (!transactors.isEmpty()) {
            transactors.save(out);
        }
        if (transactors.overruled.hasEpochs()) {
            transactors.overruled.saveEpochs(out);
        }
        if (tenantState != null) {
            tenantState.save(out);
        }
        notes.save(out);
    }

    void load(ByteBuf in) {
        publishers.load(number, in);
        for (int left = in.readInt(); left > 0; left--) {
            put(Wire.read(in, Name.class));
        }
        history.load(in);
        int parts = in.readByte();
        if ((parts & HAS_LEASES) != 0) {
            leases.load(in);
        }
        for (int left = (parts & HAS_CHARGES) == 0 ? 0 : in.readInt(); left > 0; left--) {
            apply(Wire.read(in, Change.Charged.class));
        }
        if ((parts & HAS_IDLE_MARKS) != 0) {
            idleMarks.load(in);
        }
        if ((parts & HAS_TRANSACTORS) != 0) {
            transactors.load(in);
        }
        if ((parts & HAS_OVERRULED) != 0) {
            transactors.overruled.loadEpochs(in);
        }
        if ((parts & HAS_TENANT) != 0) {
            tenantState().load(in);
        }
        notes.load(in);
    }

    private void open(Change.PublisherOpened opened) {
        int flags = opened.stopAtLoss() ? Publishers.STOP_AT_LOSS : 0;
        if (!opened.name().isEmpty()) {
            flags |= Publishers.NAMED;
            Name old = names.get(opened.name());
            if (old == null) {
                put(new Name(opened.name(), opened.publisher(), opened.nonce(), 0, 0, opened.term()));
            } else if (opened.term() > old.term) {
                put(new Name(old.text, old.firstId, opened.nonce(), 0, 0, opened.term()));
                publishers.keepNewest(row(old), 0);
                history.dropOutcomes(old.text);
                notes.drop(old.firstId);
            } else {
                long ordered = ordered(old);
                if (old.term > 0) {
                    history.add(old.text, outcomes(row(old), ordered, 0, Long.MAX_VALUE));
                }
                put(new Name(old.text, old.firstId, opened.nonce(), ordered, 0, old.term));
                publishers.keepNewest(row(old), Outcomes.WINDOW_BATCHES);
            }
        }
        idleMarks.drop(opened.publisher());
        publishers.open(opened.publisher(), opened.principal(), flags);
    }

    long ordered(Name name) {
        return name.orderedBefore + publishers.next(row(name)) - name.skipped;
    }

    /** A row's outcomes in a range of sequences, oldest first, given the name's count at the end of that range. */
    private List<Outcome> outcomes(int row, long orderedAtEnd, long firstSequence, long endSequence) {
        List<Outcome> found = new ArrayList<>();
        long orderedBefore = orderedAtEnd;
        for (int i = publishers.kept(row) - 1; i >= 0 && publishers.sequence(row, i) >= firstSequence; i--) {
            if (publishers.sequence(row, i) < endSequence) {
                long position = publishers.position(row, i);
                orderedBefore -= position == Grants.LOST ? 0 : publishers.messages(row, i);
                found.add(new Outcome(orderedBefore, publishers.messages(row, i), position));
            }
        }
        Collections.reverse(found);
        return found;
    }

    private void end(int row, long confirmed) {
        if (publishers.has(row, Publishers.NAMED)) {
            publishers.confirm(row, confirmed);
            publishers.set(row, Publishers.CLOSED);
        } else {
            leases.drop(publishers.id(row));
            idleMarks.drop(publishers.id(row));
            publishers.remove(row);
        }
    }

    private void put(Name name) {
        if (names.put(name.text, name) == null && OpenPublisher.isKafkaProducers(name.text)) {
            kafkaNames++;
        }
        namesBySlot.put(Buckets.slot(name.firstId), name);
    }
}
