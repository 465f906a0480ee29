package io.weft.kafka.common;

import io.weft.protocol.net.Principal;
import java.util.regex.Pattern;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Who sent a request, and in which version of its API.
 *
 * @param connectedNs when its connection was accepted, by {@link System#nanoTime}
 * @param hangUp closes that connection, from any thread
 */
public record Caller(
        Principal principal,
        Software software,
        short version,
        String clientId,
        String host,
        long connectedNs,
        Runnable hangUp) {
    /** The listener itself. */
    public static final Caller SELF = new Caller(Principal.TRUSTED, Software.UNNAMED, (short) 0, "", "", 0, () -> {});

    private static final Pattern OLD_KAFKA_PYTHON = Pattern.compile("kafka-python-(1\\.\\d+\\.\\d+|2\\.0\\.[0-2])");

    private static final Pattern ANY_KAFKA_PYTHON = Pattern.compile("kafka-python-\\d.*");
    private static final short OLD_KAFKA_PYTHON_FETCH = 4;

    /**
     * For a fetch. kafka-python up to 2.0.2 throws on a batch with no records. Its default client id gives its release.
     * Under another id, it is known by its version of Fetch on a connection that has not asked for versions.
     */
    public boolean takesEmptyBatches() {
        return ANY_KAFKA_PYTHON.matcher(clientId).matches()
                ? !OLD_KAFKA_PYTHON.matcher(clientId).matches()
                : version > OLD_KAFKA_PYTHON_FETCH || software != Software.PERHAPS_KAFKAJS;
    }

    /** Refuses a request that its sender may have given up. A client that means it sends it again, on a new connection. */
    public ApiException refuseAsLate() {
        hangUp.run();
        return Errors.NOT_COORDINATOR.exception();
    }
}
