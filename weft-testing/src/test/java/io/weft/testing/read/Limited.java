package io.weft.testing.read;

import io.weft.protocol.net.Principal;

/** A user who may read one topic, and use one group. */
public record Limited(String topic, String group) implements Principal {
    @Override
    public long id() {
        return 1;
    }

    @Override
    public boolean may(Right right, String name) {
        return right == Right.READ
                ? name.equals(topic)
                : (right == Right.GROUP || right == Right.WATCH) && name.equals(group);
    }

    @Override
    public boolean mayAll(Right right) {
        return false;
    }
}
