package io.weft.protocol.net;

import java.util.HashMap;
import java.util.Map;

/** Places that the users of one loop share, with a {@link Reserve}. The empty name is that of nodes, which may take it. */
public final class UserPlaces {
    private final Map<String, Integer> byUser = new HashMap<>();
    private final int limit;
    private int used;

    public UserPlaces(int limit) {
        this.limit = limit;
    }

    public boolean tryTake(String user) {
        if (!new Reserve.Claim(!user.isEmpty(), byUser.getOrDefault(user, 0), 1).fits(used, limit)) {
            return false;
        }
        used++;
        byUser.merge(user, 1, Integer::sum);
        return true;
    }

    public void giveBack(String user) {
        used--;
        byUser.computeIfPresent(user, (name, places) -> places == 1 ? null : places - 1);
    }
}
