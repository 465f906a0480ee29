package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.wire.Failure;
import org.jspecify.annotations.Nullable;

/**
 * When nothing has arrived for a second since a client sent something, it dials the same lane of the same node. If that lane welcomes the
 * rival and the connection stays silent all the same, the connection is dead, and it fails as if it had been reset. A node that hangs or is
 * cut off welcomes nobody, so this never ends a connection to one.
 */
final class SilenceWatch extends Vigil implements Receiver {
    private static final int PATIENCE_TICKS = 4;
    private static final int LONGEST_PAUSE_TICKS = 8 * PATIENCE_TICKS;
    /** A node that has just woken may welcome the rival first. */
    private static final int GRACE_TICKS = 3;

    private static final int NEVER = Integer.MAX_VALUE;

    private final NettyLoop loop;
    private final Endpoint endpoint;
    private final SocketConnection connection;
    private final int patienceTicks;
    private @Nullable Connection rival;
    private boolean awaiting;
    private int silentTicks;
    private int dialTick;
    private int deadTick = NEVER;

    /** {@code greetingNs} is how long the connection took to be welcomed, which is at least two round trips. */
    SilenceWatch(NettyLoop loop, Endpoint endpoint, SocketConnection connection, long greetingNs) {
        super(loop);
        this.loop = loop;
        this.endpoint = endpoint;
        this.connection = connection;
        this.patienceTicks = PATIENCE_TICKS + (int) Math.min(LONGEST_PAUSE_TICKS, greetingNs / 2 / Pace.TICK_NS);
    }

    @Override
    void onSent() {
        if (!awaiting) {
            awaiting = true;
            restart();
            keepTicking();
        }
    }

    @Override
    void onReceived() {
        awaiting = false;
        dropRival();
    }

    @Override
    boolean tick() {
        if (!awaiting) {
            return false;
        }
        if (!connection.isReading()) {
            restart();
        } else if (++silentTicks >= deadTick) {
            connection.fail(new Failure(
                    Failure.Code.UNREACHABLE,
                    "the connection to " + endpoint.address() + " went silent, though a new one got through"));
        } else if (silentTicks == dialTick) {
            rival = Dialer.dial(loop, endpoint, this);
        }
        return true;
    }

    @Override
    void end() {
        super.end();
        dropRival();
    }

    /** The connection gets as long again as the rival took, since they share a link that may be slow. */
    @Override
    public void onWelcome(History history) {
        deadTick = silentTicks + (silentTicks - dialTick) + GRACE_TICKS;
        dropRival();
    }

    @Override
    public void onClose(Failure cause) {
        rival = null;
        dialTick = silentTicks + Math.min(silentTicks, LONGEST_PAUSE_TICKS);
    }

    @Override
    public void onFrame(FrameType type, ByteBuf body) {}

    private void restart() {
        silentTicks = 0;
        dialTick = patienceTicks;
        deadTick = NEVER;
        dropRival();
    }

    private void dropRival() {
        if (rival != null) {
            rival.close();
            rival = null;
        }
    }
}
