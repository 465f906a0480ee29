package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import org.jspecify.annotations.Nullable;

/**
 * When nothing has arrived for a second since a client sent something, it dials the same lane of the same node. If that lane welcomes the
 * rival and the connection stays silent all the same, the connection is dead, and it fails as if it had been reset. A node that hangs or is
 * cut off welcomes nobody, so this never ends a connection to one.
 */
final class SilenceWatch extends Vigil implements Receiver {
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
        this.patienceTicks = ticksOf(Times.CALL_NS + Math.min(Times.REQUEST_NS, greetingNs / 2));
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
            rival = Dialer.dial(loop, endpoint, connection.shown(), this);
        }
        return true;
    }

    @Override
    void end() {
        super.end();
        dropRival();
    }

    /** The connection gets as long again as the rival took, since they share a link that may be slow. A node that has just woken may also welcome the rival first. */
    @Override
    public void onWelcome(History history) {
        deadTick = silentTicks + (silentTicks - dialTick) + ticksOf(Times.SHORT_CALL_NS) + 1;
        dropRival();
    }

    @Override
    public void onClose(Failure cause) {
        rival = null;
        dialTick = silentTicks + Math.min(silentTicks, ticksOf(Times.REQUEST_NS));
    }

    @Override
    public void onFrame(FrameType type, ByteBuf body) {}

    private static int ticksOf(long ns) {
        return (int) (ns / Pace.TICK_NS);
    }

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
