package io.weft.kafka.common;

import io.weft.protocol.net.Principal;

/**
 * Who sent a request, and in which version of its API.
 *
 * @param connectedNs when its connection was accepted, by {@link System#nanoTime}
 * @param hangUp closes that connection, from any thread
 */
public record Caller(
        Principal principal, short version, String clientId, String host, long connectedNs, Runnable hangUp) {
    /** The listener itself. */
    public static final Caller SELF = new Caller(Principal.TRUSTED, (short) 0, "", "", 0, () -> {});
}
