package io.weft.node;

import io.weft.core.host.Setting;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** The settings that only a real process has. A relative path starts at the folder of the settings file. */
public final class ProcessSettings {
    private static final int MAX_DISKS = 32;

    public static final Setting<String> DATA_DIR = folders(
            "data.dir", "data", MAX_DISKS, "The node's data folder, or one on each of its disks with commas between");
    public static final Setting<String> ROOT_DIR =
            folders("root.dir", "", 1, "A folder for the root's files, if they should have a disk of their own");
    public static final Setting<Integer> MAX_CONNECTIONS =
            Setting.number("connections.max", 100_000, 1, 10_000_000, "How many connections of clients a node takes");
    public static final Setting<String> TLS_CA =
            Setting.text("tls.ca", "", "The cluster's CA certificate, in PEM. Setting it turns security on");
    public static final Setting<String> TLS_CERT = Setting.text("tls.cert", "", "This node's certificate, in PEM");
    public static final Setting<String> TLS_KEY =
            Setting.text("tls.key", "", "The certificate's private key, in PEM (PKCS #8)");
    public static final Setting<Boolean> INSECURE = Setting.flag(
            "insecure", false, "Listen beyond loopback without TLS, which gives every right to anyone who connects");

    public static final Setting<String> FOLLOW_TOKEN_FILE = Setting.text(
            "follow.token.file",
            "",
            "A file with a token that has the right to follow. The node shows it to the other cluster of its pair, over TLS");
    public static final Setting<String> FOLLOW_TLS_CA =
            Setting.text("follow.tls.ca", "", "That cluster's CA certificate, in PEM, if it is not tls.ca");

    public static final List<Setting<?>> ALL = List.of(
            DATA_DIR, ROOT_DIR, MAX_CONNECTIONS, TLS_CA, TLS_CERT, TLS_KEY, INSECURE, FOLLOW_TOKEN_FILE, FOLLOW_TLS_CA);

    private ProcessSettings() {}

    /** The folders in the value of {@code data.dir} or {@code root.dir}. */
    public static List<String> split(String folders) {
        return Arrays.stream(folders.split(",", -1)).map(String::strip).toList();
    }

    private static Setting<String> folders(String key, String defaultText, int most, String description) {
        return new Setting<>(key, defaultText, description, text -> {
            List<String> folders = split(text);
            if (folders.size() > most) {
                throw new IllegalArgumentException(
                        most == 1 ? "expected one folder, with no comma" : "expected at most " + most + " folders");
            }
            long distinct = folders.stream()
                    .map(folder -> Path.of(folder).normalize())
                    .distinct()
                    .count();
            if (folders.size() > 1 && (folders.contains("") || distinct < folders.size())) {
                throw new IllegalArgumentException("expected different folders with commas between");
            }
            return text;
        });
    }
}
