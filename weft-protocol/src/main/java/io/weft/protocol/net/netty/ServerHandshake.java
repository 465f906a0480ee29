package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * The accepting side of a TLS handshake, apart from any socket, for one thread at a time. Netty's handler can give tasks to other
 * threads, but with BoringSSL the signature is not among them.
 */
final class ServerHandshake {
    private static final int HEADER_BYTES = 5;
    private static final int FIRST_TYPE = 20;
    private static final int LAST_TYPE = 23;
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    /** Holds any record. */
    private static final ThreadLocal<ByteBuffer> SCRATCH = ThreadLocal.withInitial(() -> ByteBuffer.allocate(40 << 10));

    private final SslContext context;
    private @Nullable SslHandler handler;
    private boolean isDone;

    ServerHandshake(SslContext context) {
        this.context = context;
    }

    /** How many bytes the first record takes, as far as they tell, or -1 if they are not TLS. */
    static int recordBytes(ByteBuf bytes) {
        int at = bytes.readerIndex();
        if (bytes.isReadable() && (bytes.getByte(at) < FIRST_TYPE || bytes.getByte(at) > LAST_TYPE)) {
            return -1;
        }
        return HEADER_BYTES + (bytes.readableBytes() < HEADER_BYTES ? 0 : bytes.getUnsignedShort(at + 3));
    }

    /** Reads whole records, but none past the handshake's end. Returns why it has failed, and then the answer ends with an alert. */
    @Nullable
    Throwable advance(ByteBuf records, ByteBuf answer) {
        try {
            if (handler == null) {
                handler = new TlsHandler(context.newHandler(Transport.ALLOCATOR));
                handler.setHandshakeTimeoutMillis(0);
                handler.engine().beginHandshake();
            }
            run(handler.engine(), records, answer);
            return isDone ? checkCertificate(handler.engine(), answer) : null;
        } catch (SSLException | RuntimeException | Error e) {
            try {
                if (handler != null) {
                    wrap(handler.engine(), answer);
                }
            } catch (SSLException | RuntimeException noAlert) {
                return e;
            }
            return e;
        }
    }

    boolean isDone() {
        return isDone;
    }

    /** The handler that goes on from here, and releases the engine. */
    SslHandler handOver() {
        SslHandler next = Objects.requireNonNull(handler);
        handler = null;
        return next;
    }

    void release() {
        if (handler != null) {
            ReferenceCountUtil.release(handOver().engine());
        }
    }

    /** It always wraps before it looks at the status, since BoringSSL's engine only then finds that the handshake has ended. */
    private void run(SSLEngine engine, ByteBuf records, ByteBuf answer) throws SSLException {
        while (true) {
            for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
                task.run();
            }
            check(wrap(engine, answer));
            HandshakeStatus status = engine.getHandshakeStatus();
            int length = recordBytes(records);
            isDone = status == HandshakeStatus.NOT_HANDSHAKING;
            if (isDone || (status == HandshakeStatus.NEED_UNWRAP && (length < 0 || length > records.readableBytes()))) {
                return;
            } else if (status == HandshakeStatus.NEED_UNWRAP) {
                SSLEngineResult result = engine.unwrap(
                        records.nioBuffer(records.readerIndex(), length),
                        SCRATCH.get().clear());
                check(result);
                if (result.bytesProduced() > 0
                        || (result.bytesConsumed() == 0 && result.getHandshakeStatus() == status)) {
                    throw new SSLException("a record does not belong in the handshake");
                }
                records.skipBytes(result.bytesConsumed());
            }
        }
    }

    /** A ticket stands for a certificate that was good when it was shown, and must not outlast that. */
    private static @Nullable Throwable checkCertificate(SSLEngine engine, ByteBuf answer) {
        try {
            ((X509Certificate) engine.getSession().getPeerCertificates()[0]).checkValidity();
            return null;
        } catch (SSLPeerUnverifiedException hasNone) {
            return null;
        } catch (CertificateException e) {
            answer.clear(); // It may have new tickets.
            return new SSLException(e);
        }
    }

    private static SSLEngineResult wrap(SSLEngine engine, ByteBuf answer) throws SSLException {
        ByteBuffer scratch = SCRATCH.get().clear();
        SSLEngineResult result = engine.wrap(NOTHING, scratch);
        answer.writeBytes(scratch.flip());
        return result;
    }

    private static void check(SSLEngineResult result) throws SSLException {
        if (result.getStatus() != SSLEngineResult.Status.OK) {
            throw new SSLException("the handshake has ended early: " + result.getStatus());
        }
    }
}
