package io.weft.core.quota;

import static io.weft.protocol.admin.QuotaMessages.EVERY_USER;

import io.netty.buffer.ByteBuf;
import io.weft.core.access.UserTable;
import io.weft.core.api.FrontRoutes;
import io.weft.core.api.PendingChange;
import io.weft.core.context.Cluster;
import io.weft.core.host.Setting;
import io.weft.core.quota.ShareMessages.AskShares;
import io.weft.core.quota.ShareMessages.QuotasChanged;
import io.weft.core.quota.ShareMessages.Shares;
import io.weft.core.root.Growth;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.topic.OwnerLimit;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.QuotaMessages.ChangeQuota;
import io.weft.protocol.admin.QuotaMessages.DescribeQuota;
import io.weft.protocol.admin.QuotaMessages.Quota;
import io.weft.protocol.admin.QuotaMessages.QuotaLimit;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Reserve;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The root's table of quotas. A quota outlasts its user's revocation, since that is also how a user's token and rights are changed. */
public final class QuotaTable implements RootPart, OwnerLimit {
    private static final int MOST_ENTRIES = 2 * UserTable.MAX_USERS;

    private final RootState root;
    private final UserTable users;
    private final SortedMap<String, SortedMap<String, Long>> byUser = new TreeMap<>();
    private @Nullable ShareServer shares;

    /** The root's command for a {@link ChangeQuota}. */
    @Tag(0x9007A020)
    record SetQuota(String user, List<QuotaLimit> changes) implements Request<Quota>, Upgrade.Format4 {}

    @Sized
    record SavedQuotas(List<QuotaLimit> limits) {}

    public QuotaTable(RootState root, UserTable users) {
        this.root = root;
        this.users = users;
    }

    /** Has any node show and change quotas. */
    public static void addFrontRoutes(FrontRoutes front) {
        front.onRequest(DescribeQuota.class, FrontRoutes.<Quota, DescribeQuota>asAdmin(request -> request));
        front.onChange(ChangeQuota.class, QuotaTable::change);
    }

    @Override
    public boolean allowsTopic(String user, int owned, int free, int topicsMax) {
        QuotaLimit limit = limit(user, QuotaKeys.TOPICS);
        return limit.setFor().isEmpty()
                ? Reserve.allows(owned, free, topicsMax) || users.isAdmin(user)
                : owned < limit.value();
    }

    @Override
    public boolean allowsPartitions(String user, long owned, int wanted, long free, int limit) {
        return Reserve.allows(owned, wanted, free, limit) || users.isAdmin(user);
    }

    @Override
    public String name() {
        return "quotas";
    }

    @Override
    public void register(Requests requests) {
        requests.command(SetQuota.class, this::set);
        requests.query(DescribeQuota.class, query -> describe(known(query.user())));
        requests.routes().onRequest(AskShares.class, this::share);
    }

    /** Each change of a quota takes effect in its own entry. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public Growth growthBy(Request<?> command) {
        return command instanceof SetQuota ? Growth.ADDS : Growth.NONE;
    }

    @Override
    public void save(ByteBuf out) {
        List<QuotaLimit> limits = new ArrayList<>();
        byUser.forEach((user, own) -> own.forEach((key, value) -> limits.add(new QuotaLimit(key, value, user))));
        Wire.write(out, SavedQuotas.class, new SavedQuotas(limits));
    }

    @Override
    public void load(ByteBuf in) {
        byUser.clear();
        Wire.read(in, SavedQuotas.class).limits.forEach(this::put);
    }

    @Override
    public void onCutLoaded(boolean changed) {
        if (changed) {
            announce();
        }
    }

    private void announce() {
        root.change(ViewChange.FactSet.of(new QuotasChanged(root.view().version())));
    }

    @Override
    public void lead(Leadership leadership) {
        shares = new ShareServer(
                (user, direction) -> limit(user, QuotaKeys.of(direction)).value(), leadership.loop()::nowNs);
        leadership.onEnd(() -> shares = null);
    }

    private static void change(Cluster cluster, ChangeQuota request, PendingChange<Quota> change) {
        Map<String, QuotaLimit> changes = new TreeMap<>();
        try {
            request.changes()
                    .forEach(text ->
                            changes.put(text.key(), new QuotaLimit(text.key(), QuotaKeys.parse(text), request.user())));
        } catch (IllegalArgumentException e) {
            change.fail(new Failure(Failure.Code.INVALID, String.valueOf(e.getMessage())));
            return;
        }
        change.submit(new SetQuota(request.user(), List.copyOf(changes.values())));
    }

    private void share(AskShares ask, Reply<Shares> reply) {
        if (shares == null) {
            reply.fail(Failure.Code.UNAVAILABLE, "this node does not lead the root");
        } else {
            reply.send(shares.answer(ask, Math.max(1, root.view().members().size())));
        }
    }

    private Quota set(SetQuota command) {
        if (!byUser.containsKey(known(command.user)) && byUser.size() >= MOST_ENTRIES) {
            byUser.keySet().removeIf(user -> !user.equals(EVERY_USER) && !users.has(user));
        }
        command.changes.forEach(this::put);
        announce();
        return describe(command.user);
    }

    private String known(String user) {
        if (!user.equals(EVERY_USER) && !users.has(user) && !byUser.containsKey(user)) {
            throw new Refusal(Failure.Code.INVALID, "there is no such user: see `weft tokens list`");
        }
        return user;
    }

    private void put(QuotaLimit limit) {
        SortedMap<String, Long> own = byUser.computeIfAbsent(limit.setFor(), user -> new TreeMap<>());
        own.put(limit.key(), limit.value());
        if (own.remove(limit.key(), QuotaKeys.UNSET) && own.isEmpty()) {
            byUser.remove(limit.setFor());
        }
    }

    private Quota describe(String user) {
        return new Quota(QuotaKeys.ALL.stream().map(key -> limit(user, key)).toList());
    }

    private QuotaLimit limit(String user, Setting<Long> key) {
        for (String setFor : List.of(user, EVERY_USER)) {
            Long value =
                    byUser.getOrDefault(setFor, Collections.emptySortedMap()).get(key.key());
            if (value != null) {
                return new QuotaLimit(key.key(), value, setFor);
            }
        }
        return new QuotaLimit(key.key(), Setting.UNLIMITED, "");
    }
}
