package io.weft.core.membership;

import io.weft.core.view.Member;
import io.weft.core.view.Tree;
import io.weft.core.view.Upgrade;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.History;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** What a node's agent asks of the {@code ROOT} service. */
public final class MemberMessages {
    private MemberMessages() {}

    /**
     * Asks for a new incarnation. It fails as fenced while the id is up at another address, and as invalid if the node
     * does not belong in this cluster.
     *
     * @param node with the incarnation that this process had before, or 0. A repeat gets the first answer
     * @param process drawn when the process starts, by {@link Upgrade#newProcess}
     */
    @Tag(0x0023514A)
    public record Join(Member node, long process, String clusterId, int faults) implements Request<Joined> {}

    /** {@code ancestors} are the addresses in the {@link Tree} from which to get the view, nearest first. */
    public record Joined(long incarnation, List<String> ancestors) {}

    /** Drains a node for the rest of its incarnation, because it is about to stop. */
    @Tag(0x79CD3414)
    public record Depart(int node, long incarnation) implements Request<Done> {}

    /** An admin's drain, with the other brokers that have just said that they can store nothing. */
    @Tag(0x4D7A19C2)
    public record DrainBeside(int node, List<Integer> barred) implements Request<Done>, Upgrade.Format3 {}

    /** Ends an incarnation. The leader submits it for a silent node, and a node that stops sends it for itself. */
    @Tag(0xEAA398CE)
    public record DeclareDead(int node, long incarnation) implements Request<Done> {}

    /** Ends the incarnations of one round of verdicts together, so that no work goes from one of them to another. */
    @Tag(0x5E3B91D7)
    public record DeclareAllDead(List<DeclareDead> verdicts) implements Request<Done>, Upgrade.Format7 {}

    /**
     * A watcher names all incarnations that it finds silent now.
     *
     * @param ticket from the last reply. A recent one shows that the report is fresh and that the watcher can hear
     */
    @Tag(0x748CDD86)
    public record Accuse(int watcher, long incarnation, List<Long> silent, long ticket) implements Request<Heard> {}

    public record Heard(long ticket, boolean counted) {}

    /**
     * A node's work stalls at the member with the address {@code suspect}, and their link is at fault. Any voter's {@code PEER} service passes it on.
     *
     * @param witness its id. It may have been declared dead, or never have joined, for that very fault
     * @param standsNs for how long this holds unless it is repeated
     */
    @Tag(0x39C7E05B)
    public record ReportStall(int witness, String suspect, long standsNs) implements Request<Done> {}

    /** A broker has a segment that the root has forgotten, and may give it up. So a new history begins, once. */
    @Tag(0x516C5C2C)
    public record AcceptRollback(History ending, long random) implements Request<Done>, Upgrade.Required {}

    /** Asks the leader for the state of the cluster. */
    @Tag(0xFD735CED)
    public record AskReport() implements Request<Status.Report> {}

    /** The same, but the report lists only the voters. Nodes ask each other too: see {@link HealthRelay}. */
    @Tag(0x3A71E5D9)
    public record AskHealth() implements Request<Status.Report> {}

    /** Asks one voter what it waits for. */
    @Tag(0xB24385B4)
    public record AskWaiting() implements Request<Waiting> {}

    /** {@code reason} is empty if the voter takes part. */
    public record Waiting(int node, String reason) {}

    /** Asks one voter to give up the lead if it has it. */
    @Tag(0x58F8BDAE)
    public record StepDown() implements Request<Done> {}
}
