package io.weft.client.publish;

import io.weft.protocol.batch.Compression;

/** One publisher's settings, as {@code PublisherBuilder} documents them. The name is empty if there is none. */
public record Options(
        String name,
        int term,
        int stamp,
        long user,
        boolean acceptsRepeats,
        int keptOutcomes,
        boolean stopAtLoss,
        boolean ownConnections,
        int spread,
        Compression compression,
        int batchBytes,
        int maxMessageBytes,
        long bufferBytes,
        long lingerNs,
        long deliveryTimeoutNs,
        long giveUpTimeoutNs,
        boolean timesFromProgress) {}
