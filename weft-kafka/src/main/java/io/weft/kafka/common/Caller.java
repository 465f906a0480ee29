package io.weft.kafka.common;

import io.weft.protocol.net.Principal;
import io.weft.protocol.time.Times;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Who sent a request, and in which version of its API.
 *
 * @param connectedNs when its connection was accepted, by {@link System#nanoTime}
 * @param silentSinceNs when the silence began that this request ends. The network may have held it since. It is empty if the request follows an answer closely
 * @param isAwaited whether that connection is still open, and the listener has not paused since it read the request. From any thread
 * @param hangUp closes that connection, from any thread
 */
public record Caller(
        Principal principal,
        Software software,
        short version,
        String clientId,
        String host,
        long connectedNs,
        OptionalLong silentSinceNs,
        BooleanSupplier isAwaited,
        Runnable hangUp) {
    /** The listener itself. */
    public static final Caller SELF = new Caller(
            Principal.TRUSTED, Software.UNNAMED, (short) 0, "", "", 0, OptionalLong.empty(), () -> true, () -> {});

    public Quirks quirks() {
        return software.quirks();
    }

    /** Whether the network may have held the request since before a time. */
    public boolean wasSilentAt(long atNs) {
        return silentSinceNs.stream().anyMatch(sinceNs -> sinceNs - atNs < 0);
    }

    /** Whether its silence was long enough for a client to give a call up. A shorter one may be the round trip of a slow link. */
    public boolean mayBeGivenUp() {
        return wasSilentAt(System.nanoTime() - Times.CALL_NS);
    }

    /** For a request with none behind it that could be late. Its refusal leaves the connection open, and its repeat ends no silence. */
    public Caller staying() {
        return new Caller(
                principal, software, version, clientId, host, connectedNs, silentSinceNs, isAwaited, () -> {});
    }

    /** Refuses a request that its sender may have given up. A client that means it sends it again, on a new connection. */
    public ApiException refuseAsLate() {
        hangUp.run();
        return Errors.NOT_COORDINATOR.exception();
    }
}
