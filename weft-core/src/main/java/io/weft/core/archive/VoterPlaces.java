package io.weft.core.archive;

import io.netty.buffer.ByteBuf;
import io.weft.core.history.Origin;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.WayBack;
import io.weft.core.view.Upgrade;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices a start from disks or a waking, which proves no ownership: this may be a copy or a snapshot, and the original may list the same objects.
 * Each voter tells each leader of its {@link VoterRun}. A leader whose run the root does not know waits for a voter whose run it does, which
 * shows that the root has not stopped. If there is none, the {@link Ownership} is shared.
 */
public final class VoterPlaces implements RootPart {
    private final ArchiveRegistry archive;
    private final VoterRun run;
    private final Supplier<List<Integer>> voters;
    private final SortedMap<Integer, VoterPlace> places = new TreeMap<>();

    /** On the leader, until it is known how it has started. Meanwhile nothing is swept, and no report replaces what it is judged by. */
    private @Nullable Doubt doubt;

    /** On the leader: the run of its own for which that question has been put. */
    private @Nullable VoterPlace judged;

    private @Nullable Leadership leading;

    /** {@code startedMs} only tells a voter's runs apart. Only release 0.5 fills in the address and the folder. */
    @Sized
    public record VoterPlace(int node, String address, String folder, long startedMs) {}

    @Tag(0xBAC4B030)
    record ReportPlace(VoterPlace place, long incarnation) implements Request<Done>, Upgrade.Format5 {}

    /** The command of a leader that has not reported to an earlier one, and for which no voter has vouched. It counts as having moved unless it begins a restore. */
    @Tag(0xBAC4B031)
    record ResumeArchive(VoterPlace leader, boolean hasMoved) implements Request<Done>, Upgrade.Format5 {}

    @Sized
    record SavedPlaces(List<VoterPlace> places) {}

    /** Add it after the archive. */
    public VoterPlaces(ArchiveRegistry archive, VoterRun run, Supplier<List<Integer>> voters) {
        this.voters = voters;
        this.archive = archive;
        this.run = run;
    }

    @Override
    public String name() {
        return "places";
    }

    @Override
    public void register(Requests requests) {
        requests.command(ReportPlace.class, report -> {
            if (!archive.root.view().isUp(report.place.node, report.incarnation)) {
                throw new Refusal(Failure.Code.FENCED, "that run of node " + report.place.node + " has ended");
            }
            places.put(report.place.node, report.place);
            return new Done();
        });
        requests.command(ResumeArchive.class, command -> {
            places.put(command.leader.node, command.leader);
            // The original may have gone on to list the very first files.
            boolean hasFiles = archive.hasObjects()
                    || (archive.root.view().hasFormat(6)
                            && (archive.leases.isAnyStoringObjects()
                                    || !archive.manifest.garbage().isEmpty()));
            archive.leases.interruptAll();
            if (command.hasMoved && hasFiles) {
                archive.ownership.shareAndMark(archive.leases.nextGeneration());
            }
            return new Done();
        });
    }

    @Override
    public @Nullable Failure admit(Request<?> command) {
        if (!(command instanceof ReportPlace report)) {
            return null;
        }
        judgeRun();
        if (doubt != null) {
            doubt.hear(report.place);
        }
        return doubt == null
                ? null
                : new Failure(Failure.Code.UNAVAILABLE, "the root's leader has yet to learn how it has started");
    }

    @Override
    public void lead(Leadership leadership) {
        leading = leadership;
        judged = null;
        leadership.onEnd(() -> leading = null);
        judgeRun();
    }

    /** A leader that has woken reports to itself within a tick, and another voter's report may come first. */
    private void judgeRun() {
        VoterPlace own = run.place();
        if (leading == null || own.equals(judged)) {
            return;
        }
        judged = own;
        doubt = archive.hasWholeLog() && !own.equals(places.get(own.node)) ? new Doubt(leading, own) : null;
        if (doubt != null) {
            doubt.start();
        }
    }

    /** A restored cluster never deletes the original's objects, and has none of its own yet. */
    private boolean isRestore() {
        Origin origin = Origin.of(archive.root.view());
        return origin != null && origin.isPending();
    }

    @Override
    public void onWentBack(WayBack way) {
        if (way == WayBack.RESTORE) {
            places.clear();
        }
    }

    @Override
    public void onMemberRemoved(int node) {
        places.remove(node);
    }

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, SavedPlaces.class, new SavedPlaces(List.copyOf(places.values())));
    }

    @Override
    public void load(ByteBuf in) {
        places.clear();
        Wire.read(in, SavedPlaces.class).places.forEach(place -> places.put(place.node, place));
    }

    /** One term's wait for a voter that has run throughout. A silent one vouches for nothing. */
    private final class Doubt {
        private final Leadership leadership;
        private final ResumeArchive resume;
        private final Set<Integer> unheard = new HashSet<>(places.keySet());
        private boolean isDecided;

        Doubt(Leadership leadership, VoterPlace own) {
            this.resume = new ResumeArchive(own, !isRestore());
            this.leadership = leadership;
        }

        void start() {
            archive.tellPlanner(planner -> planner.allowSweeps(false));
            unheard.removeIf(node -> node == resume.leader.node || !voters.get().contains(node));
            if (unheard.isEmpty()) {
                giveUp();
            } else {
                leadership.loop().schedule(Times.READING_CALL_NS, this::giveUp);
            }
        }

        void hear(VoterPlace place) {
            if (!isDecided && unheard.remove(place.node)) {
                if (place.equals(places.get(place.node))) {
                    isDecided = true;
                    end();
                } else if (unheard.isEmpty()) {
                    giveUp();
                }
            }
        }

        private void giveUp() {
            if (!isDecided) {
                isDecided = true;
                leadership.loop().execute(this::submit);
            }
        }

        private void submit() {
            if (leadership.isActive()) {
                leadership.submit(
                        resume, done -> end(), failure -> leadership.loop().schedule(Times.RETRY_NS, this::submit));
            }
        }

        private void end() {
            if (doubt == this) {
                doubt = null;
                archive.tellPlanner(planner -> planner.allowSweeps(true));
            }
        }
    }
}
