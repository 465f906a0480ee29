package io.weft.kafka;

import io.netty.buffer.ByteBuf;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** A request that has not been answered on the wire yet. */
final class Exchange {
    final RequestHeader header;
    final Framer.Request frame;
    long parsedBytes;

    @Nullable
    ByteBuf response;

    /** Gives back the room of a large record in the response. */
    @Nullable
    Runnable freeRoom;

    Exchange(RequestHeader header, Framer.Request frame) {
        this.header = header;
        this.frame = frame;
    }

    ByteBuf encodeProduce(ProduceResponseData body, Lane lane) {
        UserGate.Pass pass = frame.pass();
        body.setThrottleTimeMs(Math.max(
                lane.requests().throttleMs(frame.waitedNs()),
                pass == null ? 0 : lane.users().throttleMs(pass)));
        return encode(Refusals.forVersion(body, header.apiVersion()));
    }

    ByteBuf encode(ApiMessage body) {
        return Apis.encode(header, header.apiVersion(), body);
    }
}
