package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.weft.core.api.AdminChanges.AskRevision;
import io.weft.core.api.AdminChanges.Revision;
import io.weft.core.history.NotedChange;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.ChangeMessages.ChangeCluster;
import io.weft.protocol.admin.ChangeMessages.Fate;
import io.weft.protocol.admin.ChangeMessages.Ticket;
import io.weft.protocol.admin.ChangeMessages.Verdict;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Owns the revision of admins' changes, and the latest verdicts.
 *
 * <p>It keeps true that each revision decides one ticket. So once a change has been answered, with success or a refusal, or a
 * later one has, no copy of it does anything. A copy whose verdict is still here is given that verdict.
 */
final class AdminLedger implements RootPart {
    private static final int FORMAT = 1;
    private static final int KEPT_VERDICTS = 64;
    private static final int MAX_KEPT_REPLY_BYTES = 8 << 10;

    private final RootMachine machine;
    private final Map<Integer, Function<byte[], Request<?>>> commands = new HashMap<>();

    /** Those of the revisions just below the present one, oldest first. */
    private final List<Decided> decided = new ArrayList<>();

    private long revision = 1;

    /** Carries out a command, or uses the ticket up on the refusal that the leader had for it. */
    @Tag(0x6C1A7E03)
    record Decide(
            Ticket ticket,
            Entry.@Nullable Command command,
            @Nullable Failure refusal) implements Request<Verdict>, Upgrade.Format3 {}

    private record Decided(long id, Verdict repeat) {}

    private record SavedLedger(long revision, List<Decided> decided) {}

    AdminLedger(RootMachine machine) {
        this.machine = machine;
    }

    /** Lets a kind of request be sent under a ticket. {@code toCommand} runs on the leader, and may throw a {@link Refusal}. */
    <R, Q extends Request<R>> void accept(Class<Q> type, Function<Q, Request<R>> toCommand) {
        commands.put(Wire.tag(type), body -> toCommand.apply(Wire.fromBytes(body, type)));
    }

    /** On the leader: what goes into the log for a change. */
    Decide prepare(ChangeCluster change) {
        Function<byte[], Request<?>> toCommand = commands.get(change.tag());
        MalformedException.require(toCommand != null, "a change that is no command of the root");
        try {
            Request<?> command = Objects.requireNonNull(toCommand).apply(change.body());
            Failure refusal = machine.refusalOf(command);
            if (Upgrade.UNFINISHED.equals(refusal)) {
                // A passing refusal would have its sender use up one revision after another.
                throw new Refusal(Failure.Code.INVALID, Upgrade.UNFINISHED.message());
            }
            if (refusal != null && Pairing.isRefusal(refusal)) {
                throw new Refusal(Failure.Code.INVALID, refusal.message());
            }
            return new Decide(change.ticket(), refusal == null ? Entry.Command.of(command) : null, refusal);
        } catch (Refusal refusal) {
            return new Decide(change.ticket(), null, refusal.failure());
        }
    }

    @Override
    public String name() {
        return "changes";
    }

    @Override
    public void register(Requests requests) {
        machine.addCommand(Decide.class, this::decide);
        requests.query(AskRevision.class, query -> new Revision(revision));
    }

    /** A verdict has taken effect already. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        Wire.write(out.writeByte(FORMAT), SavedLedger.class, new SavedLedger(revision, decided));
    }

    @Override
    public void load(ByteBuf in) {
        MalformedException.require(in.readByte() == FORMAT, "unknown version of the root's changes");
        SavedLedger saved = Wire.read(in, SavedLedger.class);
        revision = saved.revision;
        decided.clear();
        decided.addAll(saved.decided);
    }

    private Verdict decide(Decide change) {
        if (change.ticket.revision() != revision) {
            return recall(change.ticket);
        }
        Object outcome =
                change.command == null ? Objects.requireNonNull(change.refusal) : machine.execute(change.command);
        Failure refusal = outcome instanceof Failure failure ? failure : null;
        byte[] reply = refusal == null ? Wire.toBytes(outcome.getClass(), outcome) : new byte[0];
        if (refusal == null && machine.view().hasFormat(5)) {
            machine.change(ViewChange.FactSet.of(new NotedChange(revision)));
        }
        revision++;
        Verdict repeat;
        if (refusal != null && refusal.isPassing()) {
            // The sender will ask again, and must not be given this answer for ever.
            repeat = Verdict.without(Fate.OVERTAKEN, revision);
        } else if (reply.length > MAX_KEPT_REPLY_BYTES) {
            repeat = Verdict.without(Fate.FORGOTTEN, revision);
        } else {
            repeat = new Verdict(Fate.REPEATED, revision, reply, refusal);
        }
        decided.add(new Decided(change.ticket.id(), repeat));
        if (decided.size() > KEPT_VERDICTS) {
            decided.remove(0);
        }
        if (refusal != null && refusal.isPassing()) {
            throw new Refusal(refusal.code(), refusal.message());
        }
        return new Verdict(Fate.DECIDED, revision, reply, refusal);
    }

    private Verdict recall(Ticket ticket) {
        long age = revision - ticket.revision();
        if (age < 1 || age > decided.size()) {
            return Verdict.without(Fate.FORGOTTEN, revision);
        }
        Decided earlier = decided.get(decided.size() - (int) age);
        return earlier.id == ticket.id()
                ? new Verdict(earlier.repeat.fate(), revision, earlier.repeat.reply(), earlier.repeat.refusal())
                : Verdict.without(Fate.OVERTAKEN, revision);
    }
}
