package io.weft.protocol.net.netty;

import io.weft.protocol.net.Loop;

/** A node sends something within two ticks of any byte that it reads, and at least every second tick while it does not read. */
final class SignsOfLife extends Vigil {
    private final SocketConnection connection;
    private boolean owed;
    private boolean sentInTick;

    SignsOfLife(Loop loop, SocketConnection connection) {
        super(loop);
        this.connection = connection;
    }

    @Override
    void onSent() {
        owed = false;
        sentInTick = true;
    }

    @Override
    void onReceived() {
        owed = true;
        keepTicking();
    }

    @Override
    void onPaused() {
        keepTicking();
    }

    @Override
    boolean tick() {
        if (!sentInTick && (owed || !connection.isReading())) {
            owed = false;
            connection.sayAlive();
        }
        sentInTick = false;
        return owed || !connection.isReading();
    }
}
