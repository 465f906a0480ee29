package io.weft.testing.topic;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.record.Records;
import java.util.concurrent.CompletableFuture;

/** Sends a batch that no client of this release would build. */
final class BareBatches {
    private BareBatches() {}

    /** On the loop. {@code report} gets the code of the first broker's answer. */
    static void send(Loop loop, ByteBuf batch, CompletableFuture<Byte> report) {
        Routes routes = new Routes().onFrame(FrameType.OUTCOMES, (session, body) -> {
            if (body.readableBytes() > BrokerOutcomes.HEADER_BYTES) {
                report.complete(BrokerOutcomes.code(body, body.readerIndex() + BrokerOutcomes.HEADER_BYTES));
            }
        });
        Connection broker = Session.connect(loop, new Endpoint("n1:7400", Service.BROKER), routes)
                .connection();
        ByteBuf frame = broker.frame(FrameType.BATCHES, 0);
        Submissions.writeBatchPrefix(
                frame, 0, batch.readableBytes(), new Records().crc(batch, 0, batch.readableBytes()));
        broker.send(frame, batch);
    }
}
