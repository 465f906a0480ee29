package io.weft.core.access;

import io.weft.protocol.admin.AccessMessages;
import io.weft.protocol.admin.AccessMessages.User;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeSet;

/** A user's rights. Its id comes from its name alone, so its publishers stay its own when it gets a new token. */
record UserPrincipal(long id, User user, List<String> used, List<String> watched) implements Principal {
    private static final String EVERYTHING = "*";

    UserPrincipal(User user) {
        this(digest(user.name()), user, user.rights().used(), user.rights().watched());
    }

    @Override
    public String name() {
        return user.name();
    }

    @Override
    public boolean may(Right right, String name) {
        List<String> patterns = patterns(right);
        for (int i = 0; i < patterns.size(); i++) {
            String pattern = patterns.get(i);
            if (pattern.endsWith(EVERYTHING)
                    ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : name.equals(pattern)) {
                return true;
            }
        }
        return user.rights().admin() || (right == Right.WATCH && may(Right.GROUP, name));
    }

    @Override
    public boolean mayAll(Right right) {
        return user.rights().admin() || patterns(right).contains(EVERYTHING);
    }

    @Override
    public boolean mayAny(Right right) {
        return user.rights().admin() || !patterns(right).isEmpty();
    }

    @Override
    public long readScope() {
        return mayAll(Right.READ) ? 0 : digest(String.join("\n", new TreeSet<>(patterns(Right.READ))));
    }

    /** Never 0. */
    private static long digest(String text) {
        return HexFormat.fromHexDigitsToLong(AccessMessages.hash(text), 0, 16) | 1;
    }

    private List<String> patterns(Right right) {
        return switch (right) {
            case PUBLISH -> user.rights().publish();
            case READ -> user.rights().read();
            case GROUP -> used;
            case WATCH -> watched;
            case ADMIN -> List.of();
            case FOLLOW -> user.rights().follows() ? List.of(EVERYTHING) : List.of();
        };
    }
}
