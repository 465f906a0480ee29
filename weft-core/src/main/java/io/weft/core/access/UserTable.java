package io.weft.core.access;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.root.Growth;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.WayBack;
import io.weft.protocol.admin.AccessMessages.AddUser;
import io.weft.protocol.admin.AccessMessages.ListUsers;
import io.weft.protocol.admin.AccessMessages.RevokeUser;
import io.weft.protocol.admin.AccessMessages.Rights;
import io.weft.protocol.admin.AccessMessages.User;
import io.weft.protocol.admin.AccessMessages.Users;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The root's table of users, their rights and the hashes of their tokens.
 *
 * <p>A revoked user comes back only through a request that was made after the revocation. The first admin is taken from
 * the settings once, while the table has never changed, so revoking it is final too. The table is bounded, and refuses as
 * full.
 */
public final class UserTable implements RootPart {
    public static final String NAME_PATTERN = "[\\w.@-]{1,64}";
    public static final String NAME_RULE = "a name is up to 64 letters, digits and . _ - @";
    public static final String FIRST_ADMIN = "admin";
    public static final Setting<String> FIRST_TOKEN_HASH = Setting.text(
            "first.token.hash", "", "The SHA-256 of the first admin's token, from `weft init`. It is read only once");
    public static final List<Setting<?>> ALL = List.of(FIRST_TOKEN_HASH);

    public static final int MAX_USERS = 10_000;

    private static final int MAX_USER_BYTES = 2 << 10;
    private static final int FORMAT = 1;

    private final String firstTokenHash;
    private final SortedMap<String, User> users = new TreeMap<>();
    private Supplier<List<String>> topics = List::of;

    /** By their read scopes, the users as of {@code scopedVersion}. */
    private Map<Long, String> scoped = Map.of();

    private long scopedVersion;
    private long version;
    private long revocations;

    @Tag(0x258D5DE0)
    record AddFirstAdmin(String tokenHash) implements Request<Done> {}

    public UserTable(Settings settings) {
        firstTokenHash = settings.get(FIRST_TOKEN_HASH);
    }

    public void setTopics(Supplier<List<String>> listed) {
        topics = listed;
    }

    public boolean has(String name) {
        return users.containsKey(name);
    }

    public boolean isAdmin(String name) {
        User user = users.get(name);
        return user != null && user.rights().admin();
    }

    @Override
    public String name() {
        return "users";
    }

    @Override
    public void register(Requests requests) {
        requests.command(AddFirstAdmin.class, this::addFirstAdmin);
        requests.command(AddUser.class, this::add);
        requests.command(RevokeUser.class, this::revoke);
        requests.query(ListUsers.class, query -> list(query.knownVersion()));
        requests.query(ReadableTopics.class, this::readable);
    }

    /** Each change of a user takes effect in its own entry. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public Growth growthBy(Request<?> command) {
        return command instanceof AddUser ? Growth.ADDS : Growth.NONE;
    }

    @Override
    public void save(ByteBuf out) {
        Wire.write(out.writeByte(FORMAT), Users.class, list(-1));
    }

    @Override
    public void load(ByteBuf in) {
        MalformedException.require(in.readByte() == FORMAT, "unknown version of the root's users");
        Users saved = Wire.read(in, Users.class);
        version = saved.version();
        revocations = saved.revocations();
        users.clear();
        saved.users().forEach(user -> users.put(user.name(), user));
    }

    @Override
    public void lead(Leadership leadership) {
        if (version == 0 && !firstTokenHash.isEmpty() && leadership.isActive()) {
            leadership.submit(
                    new AddFirstAdmin(firstTokenHash),
                    done -> {},
                    failure -> leadership.loop().schedule(Times.RETRY_NS, () -> lead(leadership)));
        }
    }

    Users list(long knownVersion) {
        return new Users(version, revocations, knownVersion == version ? List.of() : List.copyOf(users.values()));
    }

    private ReadableTopics.Found readable(ReadableTopics query) {
        if (scopedVersion != version) {
            scopedVersion = version;
            scoped = users.values().stream()
                    .collect(Collectors.toMap(
                            user -> new UserPrincipal(user).readScope(), User::name, (one, other) -> one));
        }
        User user = users.get(scoped.getOrDefault(query.readScope(), ""));
        if (user == null) {
            return new ReadableTopics.Found(false, List.of());
        }
        UserPrincipal reader = new UserPrincipal(user);
        return new ReadableTopics.Found(
                true,
                topics.get().stream()
                        .filter(topic -> reader.may(Right.READ, topic))
                        .toList());
    }

    Done addFirstAdmin(AddFirstAdmin command) {
        if (version == 0) {
            put(new User(FIRST_ADMIN, command.tokenHash, new Rights(List.of(), List.of(), List.of(), true)));
        }
        return new Done();
    }

    Done add(AddUser command) {
        User user = command.user();
        if (user.equals(users.get(user.name()))) {
            return new Done();
        }
        refuseUnless(user.name().matches(NAME_PATTERN), NAME_RULE);
        refuseUnless(user.tokenHash().matches("|[0-9a-f]{64}"), "a token's hash is SHA-256, in hex");
        refuseUnless(
                Wire.toBytes(User.class, user).length <= MAX_USER_BYTES,
                "the rights take more than 2 KiB. Use prefixes, such as orders.*");
        refuseUnless(!users.containsKey(user.name()), user.name() + " exists. Revoke it first, or use another name");
        refuseUnless(command.revocations() == revocations, "a user was revoked meanwhile. Try again");
        if (users.size() >= MAX_USERS) {
            throw new Refusal(Failure.Code.FULL, "there are " + MAX_USERS + " users, the limit. Revoke some");
        }
        put(user);
        return new Done();
    }

    Done revoke(RevokeUser command) {
        if (users.remove(command.name()) != null) {
            version++;
            revocations++;
        }
        return new Done();
    }

    private void put(User user) {
        users.put(user.name(), user);
        version++;
    }

    private static void refuseUnless(boolean valid, String message) {
        if (!valid) {
            throw new Refusal(Failure.Code.INVALID, message);
        }
    }
}
