package io.weft.protocol.net;

/**
 * Where a connection goes.
 *
 * @param address the node's {@code host:port}
 * @param lane any number from 0. A node that runs the service on n loops hands the connection to loop {@code lane % n}
 * @param history the one that is expected there, or none for that of this process
 */
public record Endpoint(String address, Service service, int lane, History history) {
    public Endpoint(String address, Service service, int lane) {
        this(address, service, lane, History.NONE);
    }

    public Endpoint(String address, Service service) {
        this(address, service, 0);
    }
}
