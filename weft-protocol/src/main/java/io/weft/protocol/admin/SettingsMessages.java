package io.weft.protocol.admin;

import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** How any node's {@code FRONT} service shows and changes the settings that belong to the whole cluster. */
public final class SettingsMessages {
    private SettingsMessages() {}

    /** A key and its value, as a settings file would have them. */
    public record SettingText(String key, String value) {}

    /** Asks for the cluster's settings. Any client may. */
    @Tag(0x9FE7A701)
    public record ListSettings() implements Request<SettingsList> {}

    /** Changes all of these at once, or none. It needs the admin right. */
    @Tag(0x08C45013)
    public record ChangeSettings(List<SettingText> changes) implements AdminChange<SettingsList> {}

    /** In order of their keys. A key is missing until a node that uses it has joined. */
    public record SettingsList(List<ClusterSetting> settings) {}

    /**
     * @param byAdmin whether an admin has set it. Otherwise it came from the nodes' files
     * @param ignoredFiles the nodes whose files give it another value, which has no effect
     */
    public record ClusterSetting(String key, String value, boolean byAdmin, List<Integer> ignoredFiles) {}
}
