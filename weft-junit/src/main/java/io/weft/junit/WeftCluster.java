package io.weft.junit;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Weft;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A cluster of real processes for a JUnit test, on free ports and in a temporary folder. In a static field it lasts for the class,
 * and otherwise each test gets a new one.
 *
 * <pre>
 * &#64;RegisterExtension static final WeftCluster CLUSTER = new WeftCluster();
 * </pre>
 */
public final class WeftCluster implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
    private final Layout layout;
    private @Nullable LocalCluster cluster;
    private @Nullable Weft client;

    /** The class or test whose end stops it. */
    private String owner = "";

    /** One node. */
    public WeftCluster() {
        this(1);
    }

    /** Three nodes survive the loss of one, and five that of two. */
    public WeftCluster(int nodes) {
        this(new Layout().nodes(nodes).faults(Math.min(2, (nodes - 1) / 2)));
    }

    public WeftCluster(Layout layout) {
        this.layout = layout;
    }

    /** The nodes' addresses, as {@link Weft#connect} takes them. */
    public String servers() {
        return local().servers();
    }

    /** A client with every right, which is closed with the cluster. */
    public synchronized Weft client() {
        if (client == null) {
            try {
                client = local().connect();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return client;
    }

    /** For killing, pausing and restarting nodes, and for their logs. */
    public synchronized LocalCluster local() {
        if (cluster == null) {
            throw new IllegalStateException("this cluster is not running: keep it in a field with @RegisterExtension");
        }
        return cluster;
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        beforeEach(context);
    }

    @Override
    public synchronized void beforeEach(ExtensionContext context) throws IOException {
        if (cluster == null) {
            cluster = LocalCluster.temporary(Path.of(System.getProperty("java.io.tmpdir")), layout);
            owner = context.getUniqueId();
        }
    }

    @Override
    public synchronized void afterEach(ExtensionContext context) throws IOException {
        LocalCluster running = cluster;
        if (running != null && owner.equals(context.getUniqueId())) {
            try {
                if (client != null) {
                    client.close();
                }
            } finally {
                client = null;
                cluster = null;
                running.close();
            }
        }
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        afterEach(context);
    }
}
