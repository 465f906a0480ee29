package io.weft.core.settings;

import io.netty.buffer.ByteBuf;
import io.weft.core.settings.SettingsRegistry.Value;
import io.weft.protocol.wire.Wire;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The values that the nodes' files have ever given, and which of them are new: no file gave them until the cluster's value was
 * last chosen. One that is not new has been overruled or replaced before, so it may be a line that somebody has forgotten.
 */
final class SeenValues {
    /** Beyond this many, no further value counts as new. */
    private static final int MAX_VALUES = 4096;

    private final Map<Value, Boolean> isNew = new LinkedHashMap<>();

    /** It changes nothing for a value that has been seen. */
    void see(Value value, boolean asNew) {
        if (isNew.size() < MAX_VALUES) {
            isNew.putIfAbsent(withoutText(value), asNew);
        }
    }

    void onChosen(String key) {
        isNew.replaceAll((value, wasNew) -> wasNew && !value.key().equals(key));
    }

    boolean isNew(Value value) {
        return isNew.getOrDefault(withoutText(value), false);
    }

    boolean isEmpty() {
        return isNew.isEmpty();
    }

    void clear() {
        isNew.clear();
    }

    void save(ByteBuf out) {
        out.writeInt(isNew.size());
        isNew.forEach((value, asNew) -> Wire.write(out.writeBoolean(asNew), Value.class, value));
    }

    void load(ByteBuf in) {
        for (int left = in.readInt(); left > 0; left--) {
            boolean asNew = in.readBoolean();
            isNew.put(Wire.read(in, Value.class), asNew);
        }
    }

    private static Value withoutText(Value value) {
        return new Value(value.key(), "", value.number());
    }
}
