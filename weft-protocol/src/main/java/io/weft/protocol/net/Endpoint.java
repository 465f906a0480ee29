package io.weft.protocol.net;

import java.util.stream.Stream;

/**
 * Where a connection goes.
 *
 * @param address the node's {@code host:port}
 * @param lane any number from 0. A node that runs the service on n loops hands the connection to loop {@code lane % n}
 * @param history the one that is expected there, or none for that of this process
 * @param alwaysDialed whether it goes over the network even to the address that this process advertises
 * @param user whom the other end is to see. It is for a node's connection to itself: any other shows its own credentials
 */
public record Endpoint(
        String address, Service service, int lane, History history, boolean alwaysDialed, Principal user) {
    public Endpoint(String address, Service service, int lane, History history) {
        this(address, service, lane, history, false, Principal.TRUSTED);
    }

    public Endpoint(String address, Service service, int lane) {
        this(address, service, lane, History.NONE);
    }

    public Endpoint(String address, Service service) {
        this(address, service, 0);
    }

    /** For finding out who answers at a process's own address. */
    public static Endpoint dialed(String address, Service service) {
        return new Endpoint(address, service, 0, History.NONE, true, Principal.TRUSTED);
    }

    /** For a node that asks itself with the rights of a user whom it has admitted. */
    public static Endpoint forUser(String ownAddress, Service service, Principal user) {
        return new Endpoint(ownAddress, service, 0, History.NONE, false, user);
    }

    /** An address without its port. */
    public static String hostOf(String address) {
        return address.substring(0, Math.max(0, address.lastIndexOf(':')));
    }

    /** Whether nodes share one real machine. The setting {@code machine} cannot tell: a local cluster has one for each node. */
    public static boolean areOnOneHost(Stream<String> addresses) {
        return addresses.map(Endpoint::hostOf).distinct().limit(2).count() == 1;
    }
}
