package io.weft.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.weft.protocol.net.Loop;
import io.weft.testing.sim.SimWorld;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** One request on a connection of its own. It reaches its node after a random delay, so requests overtake each other. */
public final class SimCall {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final long LONGEST_DELAY_NS = 5_000_000;

    private final SimWorld world;
    private final SimHttp.Server server;
    private final EmbeddedChannel decoder = new EmbeddedChannel(new HttpResponseDecoder());
    private final ByteArrayOutputStream unfinishedLine = new ByteArrayOutputStream();
    private final ArrayDeque<JsonNode> lines = new ArrayDeque<>();
    private EmbeddedChannel nodesEnd;
    private int status;
    private String history = "";
    private boolean isClosed;

    SimCall(SimWorld world, SimHttp.Server server) {
        this.world = world;
        this.server = server;
    }

    /** 0 until the answer has begun. */
    public int status() {
        return status;
    }

    /** The answer's {@code Weft-History}, or "" if it has none. */
    String history() {
        return history;
    }

    /** Whether nothing more will come. */
    public boolean isOver() {
        return isClosed || !server.host().isAlive();
    }

    /** The next line that has come, or null. */
    public JsonNode poll() {
        return lines.poll();
    }

    /** The answer's line, or a missing node if none came. */
    public JsonNode answer() {
        return lines.isEmpty() ? JSON.missingNode() : lines.element();
    }

    public void close() {
        if (!isClosed) {
            isClosed = true;
            onNode(Duration.ofNanos(LONGEST_DELAY_NS), loop -> nodesEnd.close());
        }
    }

    /** What has come of a line that has not ended. */
    String rest() {
        return unfinishedLine.toString(UTF_8);
    }

    void send(String head, String body) {
        byte[] request = (head + "Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body).getBytes(UTF_8);
        onNode(Duration.ofNanos(world.random().nextLong(LONGEST_DELAY_NS)), loop -> {
            nodesEnd = new EmbeddedChannel() {
                @Override
                protected void handleOutboundMessage(Object message) {
                    byte[] bytes = ByteBufUtil.getBytes((ByteBuf) message);
                    ReferenceCountUtil.release(message);
                    receive(bytes);
                }
            };
            nodesEnd.closeFuture().addListener(closed -> isClosed = true);
            HttpConnection.serve(nodesEnd, loop, server.handler());
            nodesEnd.writeInbound(Unpooled.wrappedBuffer(request));
        });
    }

    private void onNode(Duration delay, Consumer<Loop> task) {
        Loop loop = server.handler().api().loop();
        world.after(delay, () -> loop.execute(() -> task.accept(loop)));
    }

    private void receive(byte[] bytes) {
        if (isClosed) {
            return;
        }
        decoder.writeInbound(Unpooled.wrappedBuffer(bytes));
        for (Object part = decoder.readInbound(); part != null; part = decoder.readInbound()) {
            if (part instanceof HttpResponse head) {
                status = head.status().code();
                history = head.headers().get("weft-history", "");
            }
            if (part instanceof HttpContent content) {
                split(ByteBufUtil.getBytes(content.content()));
                content.release();
            }
            if (part instanceof LastHttpContent) {
                close();
            }
        }
    }

    private void split(byte[] bytes) {
        for (byte next : bytes) {
            if (next != '\n') {
                unfinishedLine.write(next);
                continue;
            }
            try {
                lines.add(JSON.readTree(rest()));
            } catch (JsonProcessingException e) {
                throw new AssertionError("a line is not JSON: " + rest(), e);
            }
            unfinishedLine.reset();
        }
    }
}
