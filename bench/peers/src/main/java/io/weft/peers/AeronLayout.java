package io.weft.peers;

import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import java.util.Map;
import java.util.Objects;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;

/**
 * What the members of an Aeron Cluster and its client agree on. Each has 100 ports, and the client's come last.
 *
 * @param shm a folder on tmpfs for the media drivers' buffers
 * @param idleMicros the longest sleep of a thread with no work. 0 spins, at five cores a member
 * @param windowBytes what a follower may have received and not yet applied, which bounds what one sync covers
 * @param keptBytes how much of its log a member keeps under load
 */
record AeronLayout(int port, int members, String shm, long idleMicros, int windowBytes, long keptBytes) {
    /** The interface keeps sending sockets off the wildcard address. */
    static final String UDP = "aeron:udp?interface=127.0.0.1";

    /** Ingress does not wait for syncs, so a window that fits the socket's buffer is enough. */
    static final String INGRESS = UDP + "|term-length=64m|rcv-wnd=2m";

    static final int FEED_STREAM = 1;

    /** The first five are in the order that a list of members has them. */
    enum Port {
        INGRESS,
        CONSENSUS,
        LOG,
        CATCH_UP,
        ARCHIVE,
        FEED
    }

    static AeronLayout of(Map<String, String> settings) {
        return new AeronLayout(
                Integer.parseInt(Objects.requireNonNull(settings.get("port"))),
                Integer.parseInt(Objects.requireNonNull(settings.get("members"))),
                Objects.requireNonNull(settings.get("shm")),
                Long.parseLong(settings.getOrDefault("idle-us", "50")),
                Integer.parseInt(settings.getOrDefault("window-mib", "4")) << 20,
                Long.parseLong(Objects.requireNonNull(settings.get("kept-mib"))) << 20);
    }

    String endpoint(int member, Port use) {
        return "127.0.0.1:" + (port + 100 * member + use.ordinal());
    }

    /** Where a member sends what it has applied, if a reader listens there. */
    String feed(int member) {
        return UDP + "|term-length=16m|endpoint=" + endpoint(member, Port.FEED);
    }

    String folder(int member) {
        return shm + "/" + member;
    }

    MediaDriver.Context driver(int member) {
        int ports = port + 100 * member;
        return new MediaDriver.Context()
                .aeronDirectoryName(folder(member))
                .dirDeleteOnStart(true)
                .threadingMode(ThreadingMode.DEDICATED)
                .termBufferSparseFile(false)
                .publicationTermBufferLength(1 << 20)
                .ipcTermBufferLength(1 << 20)
                .mtuLength(65_504)
                .socketRcvbufLength(windowBytes)
                .socketSndbufLength(windowBytes)
                .initialWindowLength(windowBytes)
                .senderWildcardPortRange((ports + 10) + " " + (ports + 59))
                .receiverWildcardPortRange((ports + 60) + " " + (ports + 99))
                .senderIdleStrategy(idle())
                .receiverIdleStrategy(idle())
                .conductorIdleStrategy(backOff(Math.max(1, idleMicros)));
    }

    IdleStrategy idle() {
        return idleMicros == 0 ? new BusySpinIdleStrategy() : backOff(idleMicros);
    }

    private static IdleStrategy backOff(long micros) {
        return new BackoffIdleStrategy(10, 5, 1000, micros * 1000);
    }
}
