package io.weft.client;

import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Not for applications: how Weft's own nodes, commands and simulator set a client up. It may change in any release.
 *
 * @hidden
 */
public final class Internals {
    private Internals() {}

    /** A client on loops that the caller runs and stops, as in a simulator. It connects when first used. */
    public static Weft on(List<? extends Loop> loops, List<String> seeds) {
        return new Weft(loops, seeds, History.FIRST_MET, WeftBuilder.defaultBufferBytes(), () -> {});
    }

    /** The same in a {@linkplain WeftBuilder#rack rack}. */
    public static Weft on(List<? extends Loop> loops, List<String> seeds, String rack) {
        return on(loops, seeds).inRack(rack);
    }

    /** A client on a node's loops. It has that node's history, and gets no answer until the node has joined. */
    public static Weft inNode(List<? extends Loop> loops, String address) {
        return new Weft(loops, List.of(address), History.NONE, WeftBuilder.defaultBufferBytes(), () -> {});
    }

    /** The same for a client whose readers together keep within a share of the node's memory. */
    public static Weft inNode(List<? extends Loop> loops, String address, MemoryShare reads) {
        Weft weft = inNode(loops, address);
        weft.readLoops.forEach(loop -> loop.drawOn(reads));
        weft.readLoops.forEach(loop -> loop.locate("", address));
        return weft;
    }

    /** The same for a gateway that passes messages on as they come. Its readers see topics as users do, without what is hidden. */
    public static Weft inGateway(List<? extends Loop> loops, String address, MemoryShare reads, MemoryShare expanded) {
        Weft weft = inNode(loops, address, reads);
        weft.readLoops.forEach(loop -> loop.expandWithin(expanded));
        weft.gateway = true;
        return weft;
    }

    /**
     * Under overload, each of a gateway's connections gets the share of so many clients of its user.
     *
     * @param clients how many have messages waiting now. It is called on the client's threads
     */
    public static void publishFor(Weft weft, IntSupplier clients) {
        weft.publishFor(clients);
    }

    public static PublisherBuilder forUser(PublisherBuilder builder, long principal) {
        return builder.forUser(principal);
    }

    public static ReaderBuilder forUser(ReaderBuilder builder, Principal user) {
        return builder.forUser(user);
    }

    public static Groups forUser(Groups groups, Principal user) {
        return groups.forUser(user);
    }

    public static ReaderBuilder forClient(ReaderBuilder builder, String clientHost, LongSupplier idleNs) {
        return builder.forClient(clientHost, idleNs);
    }

    public static PublisherBuilder timeFromProgress(PublisherBuilder builder) {
        return builder.timeFromProgress();
    }
}
