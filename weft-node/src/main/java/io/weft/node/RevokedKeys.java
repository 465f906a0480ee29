package io.weft.node;

import io.micrometer.core.instrument.Gauge;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.weft.core.Node;
import io.weft.core.host.Disk;
import io.weft.protocol.admin.AccessMessages.KeyId;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that this node knows to be revoked. It ends every connection with one, whoever opened it. Any thread may use it.
 *
 * <p>The set only grows. It is kept as the names of empty files, so that it also holds while the root has no leader.
 */
final class RevokedKeys {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedKeys.class);

    private final Disk folder;
    private final Set<KeyId> revoked = ConcurrentHashMap.newKeySet();
    private final Set<Peer> connected = ConcurrentHashMap.newKeySet();

    private record Peer(KeyId key, Runnable disconnect) {}

    private RevokedKeys(Disk folder) throws IOException {
        this.folder = folder;
        folder.list().stream()
                .filter(name -> name.matches("[0-9a-f]{32}"))
                .forEach(name -> revoked.add(KeyId.parse(name)));
    }

    /** Follows the cluster's revocations, and watches the connections that this node opens. */
    static RevokedKeys start(ProcessHost host, Configuration configuration, Node node) throws IOException {
        RevokedKeys keys = new RevokedKeys(host.folders().home().folder(DataFolders.REVOKED_KEYS));
        host.transport().onSecured(keys::watchDialed);
        Path certificate = configuration.path(ProcessSettings.TLS_CERT);
        long endMs = CertificateEnd.ms(certificate, configuration.path(ProcessSettings.TLS_CA));
        Gauge.builder("weft.tls.certificate.end.seconds", () -> endMs / 1000).register(host.metrics());
        node.useKey(KeyId.of(certificate), endMs, keys::addAll);
        return keys;
    }

    /**
     * Runs {@code disconnect} once the peer's key is revoked, and returns false if it is already.
     *
     * @param whenGone takes what must run when the connection has ended
     */
    boolean watch(@Nullable SSLSession tls, Runnable disconnect, Consumer<Runnable> whenGone) {
        KeyId key = keyOf(tls);
        if (key == null) {
            return true;
        }
        Peer peer = new Peer(key, disconnect);
        connected.add(peer);
        whenGone.accept(() -> connected.remove(peer));
        return !endIfRevoked(peer);
    }

    private void watchDialed(Channel channel) {
        watch(
                channel.pipeline().get(SslHandler.class).engine().getSession(),
                () -> channel.pipeline().fireExceptionCaught(new CertificateException("its key was revoked")),
                task -> channel.closeFuture().addListener(closed -> task.run()));
    }

    private boolean endIfRevoked(Peer peer) {
        boolean isRevoked = revoked.contains(peer.key);
        if (isRevoked && connected.remove(peer)) {
            peer.disconnect.run();
        }
        return isRevoked;
    }

    private void addAll(List<KeyId> keys) {
        List<KeyId> added = keys.stream().filter(revoked::add).toList();
        if (added.isEmpty()) {
            return;
        }
        connected.forEach(this::endIfRevoked);
        try {
            for (KeyId key : added) {
                LOG.info("The key {} is revoked", key.hex());
                folder.open(key.hex()).close();
            }
            folder.syncFolder();
        } catch (IOException e) {
            LOG.warn(
                    "Cannot store a revoked key: {}. After a restart it is refused only once this node has joined",
                    e.toString());
        }
    }

    private static @Nullable KeyId keyOf(@Nullable SSLSession tls) {
        try {
            return tls == null ? null : KeyId.of(tls.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException e) {
            return null;
        }
    }
}
