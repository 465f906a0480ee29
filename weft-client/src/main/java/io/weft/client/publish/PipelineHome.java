package io.weft.client.publish;

import io.weft.client.context.ClientContext;
import io.weft.protocol.publish.OpenPublisher.Opened;
import io.weft.protocol.record.Records;

/** The loop that runs a {@link Pipeline}. */
interface PipelineHome {
    ClientContext context();

    /** Has {@link Pipeline#onWoken} called at the end of the turn. */
    void runAfterTurn(Pipeline pipeline);

    /** The same, from any thread. */
    void call(Pipeline pipeline);

    void rename(Pipeline pipeline, Opened renewed);

    void forget(Pipeline pipeline);

    Records checksums();
}
