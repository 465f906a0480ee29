package io.weft.protocol.net.netty;

import io.weft.protocol.net.FlowControl;
import io.weft.protocol.wire.Failure;

/** What flow control sees of a client's connection. */
record MeteredSocket(SocketConnection connection) implements FlowControl.Socket {
    @Override
    public long receivedBytes() {
        return connection.receivedBytes();
    }

    @Override
    public long sentBytes() {
        return connection.sentBytes();
    }

    @Override
    public long unsentBytes() {
        return connection.unsentBytes();
    }

    @Override
    public void updateReading() {
        connection.updateReading();
    }

    @Override
    public void tellArriving() {
        connection.tellArriving();
    }

    @Override
    public void sayWaiting() {
        connection.sayWaiting();
    }

    @Override
    public void cutOff(Failure why) {
        if (connection.unsentBytes() == 0) {
            connection.refuse(why);
        } else {
            connection.fail(why);
        }
    }
}
