package io.weft.core.standby;

import io.weft.core.catalog.CatalogMessages.RetireSegments;
import io.weft.core.catalog.MirroredSegments.Row;
import io.weft.core.history.Lineage;
import io.weft.core.history.Rollback;
import io.weft.core.host.Host;
import io.weft.core.root.Leadership;
import io.weft.core.root.Mirror;
import io.weft.core.root.PairFormat;
import io.weft.core.root.Refusal;
import io.weft.core.root.RootState;
import io.weft.core.standby.CutMessages.AskCut;
import io.weft.core.standby.CutMessages.AskGrowth;
import io.weft.core.standby.CutMessages.AskLineage;
import io.weft.core.standby.CutMessages.AskParting;
import io.weft.core.standby.CutMessages.AskRows;
import io.weft.core.standby.CutMessages.AskStanding;
import io.weft.core.standby.CutMessages.CutPage;
import io.weft.core.standby.CutMessages.Growth;
import io.weft.core.standby.CutMessages.ReadCut;
import io.weft.core.standby.CutMessages.Rows;
import io.weft.core.standby.CutMessages.Standing;
import io.weft.core.standby.CutMessages.Successor;
import io.weft.core.standby.PairCommands.Confirm;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Partner;
import io.weft.core.view.Shortage;
import io.weft.protocol.front.Describe;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes a primary's cuts, on its root's leader. Nothing here is replicated, and nothing is kept on a disk for the standby: if a segment
 * has gone before it was copied, the standby asks for a later cut.
 *
 * <p>It remembers what has changed since each of the last few cuts, so a standby that has one of those gets only that.
 */
final class CutSource {
    static final int PAGE_BYTES = 1 << 20;

    /** A standby asks for no more cuts while it has yet to load so many. */
    static final int MOST_UNLOADED = 16;

    /** Beyond so many changed segments it forgets a cut, and the next one lists everything. */
    private static final int MOST_CHANGES = 1 << 16;

    private static final int LONGEST_PROBLEM = 500;

    private final Host host;
    private final Pair pair;
    private final RootState root;
    private final Loop loop;

    /** By ticket, the one that was longest not asked for first. */
    private final Map<Long, Taken> taken = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<Object, Mirror.SavedPart> savedParts = new HashMap<>();
    private long latestTicket;
    private byte[] latest = {};

    /** When the state was current that the standby last said it has, if that is known. */
    private OptionalLong confirmedNs = OptionalLong.empty();

    /** Of a view that shows the hand-over, if there has been one. */
    private long handedOverVersion;

    private long wantedEnd;
    private long leadsNs;
    private long heardNs;
    private String problem = "";
    private boolean isOnFirstCopy;

    /** The parts as they were in a cut, and the closed segments that have changed since. */
    private record Taken(Map<String, byte[]> parts, LongSet changed) {}

    CutSource(Host host, Pair pair, Loop loop) {
        this.host = host;
        this.pair = pair;
        this.root = pair.root;
        this.loop = loop;
        pair.segments.observe(this::onChanged);
    }

    void onLeading() {
        leadsNs = loop.nowNs();
        confirmedNs = pair.standbyHadMs() == 0 ? OptionalLong.empty() : agoNs(wallMs() - pair.standbyHadMs());
        heardNs = confirmedNs.orElse(loop.nowNs());
        isOnFirstCopy = false;
        handedOverVersion = root.view().version();
        problem = "";
    }

    private OptionalLong agoNs(long ageMs) {
        return OptionalLong.of(loop.nowNs() - TimeUnit.MILLISECONDS.toNanos(Math.max(0, ageMs)));
    }

    private long wallMs() {
        return Math.max(loop.wallMs(), root.wallMs());
    }

    /** A snapshot or a new format has replaced the state. */
    void forget() {
        taken.clear();
        savedParts.clear();
        latest = new byte[0];
    }

    /** Whether a slice that would end there must wait for a higher ceiling. The next cut asks for one. */
    boolean holdsBack(long end) {
        boolean isAbove =
                pair.partner().role() == Role.PRIMARY && end > pair.partner().ceiling();
        wantedEnd = isAbove ? Math.max(wantedEnd, end) : wantedEnd;
        return isAbove;
    }

    boolean isAtCeiling() {
        return holdsBack(wantedEnd);
    }

    Pairing describe() {
        boolean isSilent = loop.nowNs() - heardNs > Times.REQUEST_NS && !isOnFirstCopy;
        return pair.partner()
                .describe(
                        confirmedNs.isPresent()
                                ? TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - confirmedNs.getAsLong())
                                : -1,
                        isSilent ? "the standby does not ask for cuts" : problem);
    }

    Lineage onAskLineage(AskLineage ask) {
        requireCopyable();
        Partner own = pair.partner();
        if (own.role().isReadOnly()) {
            throw invalid("that cluster only serves readers: set follow to its primary, "
                    + String.join(",", own.addresses()));
        }
        return Objects.requireNonNull(root.view().fact(Lineage.class));
    }

    void onAskCut(Leadership leadership, AskCut ask, Reply<CutPage> reply) {
        Runnable answer = () -> leadership.barrier(passed -> attempt(ask, reply, () -> {
            if (!passed) {
                throw new Refusal(Failure.Code.UNAVAILABLE, "this node does not lead the root");
            }
            check(ask);
            requireServed(ask.standby());
            if (pair.partner().role() == Role.PRIMARY) {
                reply.send(take(ask));
            } else {
                sendLastCut(ask, reply);
            }
        }));
        attempt(ask, reply, () -> {
            check(ask);
            if (ask.toClose().length > 0 && pair.serves(ask.standby())) {
                leadership.submit(new RetireSegments(ask.toClose()));
            }
            if (pair.partner().role() == Role.PRIMARY && pair.serves(ask.standby()) && !ask.handOver()) {
                pair.mirror.format().allow(ask.format());
            }
            Confirm confirm = confirmationOf(ask);
            if (changesPair(confirm)) {
                leadership.submit(
                        confirm,
                        done -> {
                            handedOverVersion = root.view().version();
                            answer.run();
                        },
                        reply::fail);
            } else {
                answer.run();
            }
        });
    }

    /** Every node must know of the hand-over first, or one could tell a client an end of the log that the new primary has passed. */
    private void sendLastCut(AskCut ask, Reply<CutPage> reply) {
        long version = handedOverVersion;
        List<String> nodes = root.view().members().values().stream()
                .filter(Member::up)
                .map(Member::address)
                .toList();
        OneCall.sendToAll(loop, nodes, Service.FRONT, new Describe(), Times.SHORT_CALL_NS, described -> {
            long knowing = described.values().stream()
                    .filter(topology -> topology.version() >= version)
                    .count();
            if (knowing == nodes.size() && pair.serves(ask.standby())) {
                reply.send(take(ask));
            } else {
                reply.fail(Failure.Code.UNAVAILABLE, "some nodes of the old primary have yet to hear of the switch");
            }
        });
    }

    Successor onAskParting(AskParting ask) {
        Parting parting = root.view().fact(Parting.class);
        if (parting == null || parting.pair() != ask.pair()) {
            throw invalid("it is not a promoted standby of this cluster");
        }
        requireCopyable();
        Role role = pair.partner().role();
        String obstacle = "";
        if (!parting.begun().equals(pair.history())) {
            obstacle =
                    "the new primary has begun another history since its promotion, and may have lost what this cluster has"
                            + Failback.REMEDY;
        } else if (role.isReadOnly()) {
            obstacle = "the promoted cluster only serves readers now: switch back to it, and detach its standby";
        } else if (role == Role.PRIMARY) {
            obstacle = "the new primary has another standby: run `weft admin detach` on the new primary";
        } else if (isTooOld(ask.format())) {
            obstacle = "the new primary has a later format: start every node of this cluster on its release first";
        } else if (!pair.segments.hasCopyOfEach()) {
            obstacle =
                    "the new primary has no copy of some segments on its running brokers, and this cluster's may be the last:"
                            + " see its `weft status`";
        }
        Lineage lineage = Objects.requireNonNull(root.view().fact(Lineage.class));
        return new Successor(parting, lineage, pair.self().addresses(), obstacle);
    }

    Standing onAskStanding(AskStanding ask) {
        requireCopyable();
        Parting parting = root.view().fact(Parting.class);
        return new Standing(
                root.view().format(),
                pair.history(),
                pair.self(),
                parting == null ? 0 : parting.pair(),
                TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - leadsNs));
    }

    Rows onAskRows(AskRows ask) {
        if (ask.segments().length > Failback.SEGMENTS_A_QUESTION) {
            throw invalid("too many segments");
        }
        return new Rows(
                pair.history(),
                Arrays.stream(ask.segments())
                        .filter(pair.segments::isClosed)
                        .mapToObj(pair.segments::closedRow)
                        .toList());
    }

    Growth onAskGrowth(AskGrowth ask) {
        List<Row> rows =
                ask.pair() == pair.partner().id() ? pair.segments.unclosedRows().toList() : List.of();
        return new Growth(rows, Cut.Broker.allOf(rows, root.view()));
    }

    CutPage onRead(ReadCut read) {
        if (read.ticket() != latestTicket || read.offset() < 0 || read.offset() >= latest.length) {
            throw new Refusal(Failure.Code.TRIMMED, "the primary no longer has that cut");
        }
        int end = Math.min(latest.length, read.offset() + PAGE_BYTES);
        return new CutPage(latestTicket, latest.length, Arrays.copyOfRange(latest, read.offset(), end));
    }

    private void attempt(AskCut ask, Reply<CutPage> reply, Runnable step) {
        try {
            step.run();
        } catch (Refusal refusal) {
            if (ask.standby().id() == pair.partner().id()) {
                heardNs = loop.nowNs();
                problem = refusal.failure().message();
            }
            reply.fail(refusal.failure());
        }
    }

    private Confirm confirmationOf(AskCut ask) {
        boolean isNoted = root.view().hasFormat(7) && ask.behindMs() >= 0;
        return new Confirm(
                ask.standby(),
                ask.window(),
                ask.handOver(),
                isNoted ? ask.limit() : 0,
                isNoted ? wallMs() - ask.behindMs() : 0);
    }

    /** The ceiling rises in steps, and the standby's progress is noted every few seconds, so that few questions cost an entry. */
    private boolean changesPair(Confirm ask) {
        Partner own = pair.partner();
        Partner standby = ask.standby();
        if (own.role() != Role.PRIMARY || !pair.serves(standby)) {
            return pair.takes(standby);
        }
        if (ask.handOver() && !host.hasPartnerCredentials()) {
            throw invalid("the primary could not follow after a switch: set follow.token.file on its nodes");
        } else if (ask.handOver() && Shortage.isIn(root.view())) {
            throw invalid("the primary's disks are full: trim its log before a switch");
        }
        long rise = pair.ceilingAfter(standby, ask.limit()) - own.ceiling();
        return ask.handOver()
                || rise < 0
                || rise > (isAtCeiling() ? 0 : ask.window() / Pair.WINDOW_STEPS)
                || (ask.hadMs() != 0
                        && TimeUnit.MILLISECONDS.toNanos(Math.abs(ask.hadMs() - pair.standbyHadMs())) > Times.IDLE_NS)
                || !standby.addresses().equals(own.addresses());
    }

    /** The standby may have what this cluster has given up or forgotten, so it is left as it is. */
    private void check(AskCut ask) {
        requireCopyable();
        String remedy =
                ". The standby keeps what it has. Promote it, or detach it and start it again with empty folders";
        if (ask.window() <= 0
                || ask.window() > Long.MAX_VALUE >> 16
                || ask.standby().id() == 0) {
            throw invalid("the standby's window or its id is out of range");
        } else if (!Pair.areAddresses(ask.standby().addresses())) {
            throw invalid("the standby names too many addresses, or too long ones");
        } else if (isTooOld(ask.format())) {
            throw invalid("the primary has format " + root.view().format()
                    + ", which the standby cannot load until all its nodes are up and run the primary's release");
        } else if (!ask.history().equals(pair.history())) {
            throw invalid("the primary has begun the history " + pair.history() + remedy);
        } else if (pair.serves(ask.standby())
                && (ask.nextEpoch() > root.nextEpoch() || ask.loaded().isForgottenBy(root.view()))) {
            throw invalid("the primary has been rolled back" + remedy);
        }
    }

    private boolean isTooOld(int format) {
        return Math.max(format, PairFormat.FIRST) < root.view().format();
    }

    private void requireCopyable() {
        if (root.view().fact(Lineage.class) == null) {
            throw new Refusal(Failure.Code.UNAVAILABLE, "the primary has not formed yet");
        } else if (ArchiveBounds.in(root.view()).hasWholeLog()) {
            throw invalid("a cluster with an object store cannot have a standby");
        } else if (Rollback.in(root.view()) != null) {
            throw invalid("the primary has stopped for a rollback: see its `weft status`");
        }
    }

    private void requireServed(Partner standby) {
        Partner own = pair.partner();
        if (pair.serves(standby)) {
            return;
        } else if (own.role().isReadOnly()) {
            throw new Refusal(Failure.Code.UNAVAILABLE, "the other cluster does not order either");
        } else if (standby.role() == Role.STARTING && standby.id() != own.id()) {
            throw invalid("the primary has another standby: run `weft admin detach` on the primary");
        } else if (standby.id() == own.id() && own.role() == Role.PRIMARY) {
            throw new Refusal(Failure.Code.FENCED, "the clusters have switched since");
        }
        throw new Refusal(Failure.Code.NOT_FOUND, "the standby has been detached");
    }

    private CutPage take(AskCut ask) {
        heardNs = loop.nowNs();
        isOnFirstCopy = ask.behindMs() < 0;
        confirmedNs = isOnFirstCopy ? OptionalLong.empty() : agoNs(ask.behindMs());
        problem = ask.problem().substring(0, Math.min(ask.problem().length(), LONGEST_PROBLEM));
        ClusterView view = root.view();
        Taken base = taken.get(ask.loaded().ticket());
        List<Mirror.SavedPart> parts = pair.mirror.saveParts(savedParts);
        long[] ids = base == null ? pair.segments.closedIds().toArray() : base.changed.toLongArray();
        List<Row> rows = Stream.concat(
                        Arrays.stream(ids).filter(pair.segments::isClosed).mapToObj(pair.segments::closedRow),
                        pair.segments.unclosedRows())
                .toList();
        latestTicket = loop.random().nextLong(1, Long.MAX_VALUE);
        latest = Wire.toBytes(
                Cut.class,
                new Cut(
                        new Cut.Mark(latestTicket, view.leaderTerm(), view.version()),
                        base == null ? 0 : ask.loaded().ticket(),
                        pair.partner().role() == Role.STANDBY,
                        pair.self(),
                        wantedEnd,
                        pair.keeping(),
                        pair.mirror.counters(),
                        Pair.COPIED_FACTS.stream()
                                .flatMap(type -> Stream.ofNullable(view.facts().get(Wire.tag(type))))
                                .toList(),
                        parts.stream()
                                .filter(part ->
                                        base == null || !Arrays.equals(part.bytes(), base.parts.get(part.name())))
                                .toList(),
                        pair.epochs.cutFrom(ask.nextEpoch()),
                        pair.segments.saveRules(),
                        rows,
                        Arrays.stream(ids)
                                .filter(id -> !pair.segments.isClosed(id))
                                .toArray(),
                        Cut.Broker.allOf(rows, root.view()),
                        pair.segments.talliesOf(rows)));
        if (base == null) {
            taken.clear();
        }
        taken.keySet()
                .removeAll(taken.keySet().stream()
                        .limit(Math.max(0, taken.size() - MOST_UNLOADED))
                        .collect(Collectors.toSet()));
        taken.put(
                latestTicket,
                new Taken(
                        parts.stream().collect(Collectors.toMap(Mirror.SavedPart::name, Mirror.SavedPart::bytes)),
                        new LongLinkedOpenHashSet()));
        pair.onCut.accept(latestTicket);
        return onRead(new ReadCut(latestTicket, 0));
    }

    private void onChanged(long segment) {
        if (!taken.isEmpty()) {
            taken.values().removeIf(cut -> cut.changed.add(segment) && cut.changed.size() > MOST_CHANGES);
        }
    }

    private static Refusal invalid(String why) {
        return new Refusal(Failure.Code.INVALID, why);
    }
}
