package io.weft.node;

import io.weft.core.host.NodeSettings;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.relay.RelaySettings;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Shrinks the default sizes of a node's caches to its memory for buffers. A cache that is full keeps up to twice its size
 * of the allocator's pool in use, and a node that runs out stops.
 */
final class Caches {
    private static final int SHARES = 16;
    private static final int SHARES_ON_A_RELAY = 4;

    private Caches() {}

    /** Sizes that were set stay as they are. */
    static Settings fit(Settings settings, long bufferBytes) {
        boolean onlyRelays = settings.get(NodeSettings.ROLES).equals(Set.of(Role.RELAY));
        Map<String, String> values = new HashMap<>(settings.values());
        Map<Setting<Long>, Integer> shares = Map.of(
                KafkaRole.CACHE_BYTES, SHARES, RelaySettings.CACHE_BYTES, onlyRelays ? SHARES_ON_A_RELAY : SHARES);
        shares.forEach((cache, share) ->
                values.putIfAbsent(cache.key(), Long.toString(Math.min(settings.get(cache), bufferBytes / share))));
        return new Settings(values);
    }
}
