package io.weft.node;

import io.weft.core.host.Setting;
import java.util.List;

/** The settings that only a real process has. A relative path starts at the folder of the settings file. */
public final class ProcessSettings {
    public static final Setting<String> DATA_DIR = folder("data.dir", "data", "The node's data folder");
    public static final Setting<String> ROOT_DIR =
            folder("root.dir", "", "A folder for the root's files, if they should have a disk of their own");
    public static final Setting<Integer> MAX_CONNECTIONS =
            Setting.number("connections.max", 100_000, 1, 10_000_000, "How many connections of clients a node takes");
    public static final Setting<String> TLS_CA =
            Setting.text("tls.ca", "", "The cluster's CA certificate, in PEM. Setting it turns security on");
    public static final Setting<String> TLS_CERT = Setting.text("tls.cert", "", "This node's certificate, in PEM");
    public static final Setting<String> TLS_KEY =
            Setting.text("tls.key", "", "The certificate's private key, in PEM (PKCS #8)");
    public static final Setting<Boolean> INSECURE = Setting.flag(
            "insecure", false, "Listen beyond loopback without TLS, which gives every right to anyone who connects");

    public static final List<Setting<?>> ALL =
            List.of(DATA_DIR, ROOT_DIR, MAX_CONNECTIONS, TLS_CA, TLS_CERT, TLS_KEY, INSECURE);

    private ProcessSettings() {}

    /** A list would name a folder that is on none of its disks. */
    private static Setting<String> folder(String key, String defaultText, String description) {
        return new Setting<>(key, defaultText, description, text -> {
            if (text.contains(",")) {
                throw new IllegalArgumentException("expected one folder, with no comma. A node uses a single disk");
            }
            return text;
        });
    }
}
