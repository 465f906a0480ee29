package io.weft.core.host;

import java.util.Map;

/** The values that a node was given, by key. Parsing is not free, so read each setting once. */
public record Settings(Map<String, String> values) {
    public Settings {
        values = Map.copyOf(values);
    }

    /** Whether the value was given, and is not just the default. */
    public boolean has(Setting<?> setting) {
        return values.containsKey(setting.key());
    }

    /** The value or its default, as it was written. */
    public String text(Setting<?> setting) {
        return values.getOrDefault(setting.key(), setting.defaultText()).strip();
    }

    /** Returns the value or its default, or throws {@link IllegalArgumentException} naming the key. */
    public <T> T get(Setting<T> setting) {
        String text = text(setting);
        try {
            return setting.parser().apply(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(setting.key() + " is '" + text + "': " + e.getMessage(), e);
        }
    }
}
