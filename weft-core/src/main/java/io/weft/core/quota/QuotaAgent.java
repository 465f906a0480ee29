package io.weft.core.quota;

import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.host.Host;
import io.weft.core.quota.ShareMessages.AskShares;
import io.weft.core.quota.ShareMessages.Claim;
import io.weft.core.quota.ShareMessages.QuotasChanged;
import io.weft.core.quota.ShareMessages.Shares;
import io.weft.core.view.ClusterView;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.Loop;
import io.weft.protocol.quota.Accounts;
import io.weft.protocol.quota.Accounts.Account;
import io.weft.protocol.quota.Allowance;
import io.weft.protocol.quota.Direction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's {@link Accounts} at their shares of the users' quotas. Each period it tells the root's leader, in one request, what
 * the busy users with quotas have had, and gets their next rates. Of other users it asks once, and again when a quota changes.
 *
 * <p>A node without users runs no timer, and one without quotas sends nothing. While there is no leader, the last rates hold.
 */
public final class QuotaAgent {
    private static final long IDLE_NS = 2400 * Pace.TICK_NS;

    /** Until the root has said more, a new user gets its first batch through. */
    private static final double FIRST_BYTES_PER_S = 1;

    /** What a publisher has saved up crosses the brokers' links at once, and others' batches queue behind it. */
    private static final int BURSTS_IN_A_PERIOD = 4;

    private final Loop loop;
    private final Accounts accounts;
    private final UserMetrics metrics;
    private final Map<Account, List<Meter>> meters = new LinkedHashMap<>();
    private @Nullable Cluster cluster;
    private Object facts = List.of();
    private volatile @Nullable QuotasChanged changed;
    private long periodNs = Pace.TICK_NS;
    private long ticks;
    private boolean ticking;
    private boolean asking;

    /** What the root has yet to hear of one allowance. */
    private final class Meter {
        final Account account;
        final Direction direction;
        final Allowance allowance;
        long sinceNs = loop.nowNs();
        long usedNs = sinceNs;
        long paidBytes;
        long emptyNs;
        /** Whether the root counts on this node's demand. */
        boolean claimed;
        /** Whether its rate may be that of another quota, or of none. */
        boolean outdated = true;

        Meter(Account account, Direction direction) {
            this.account = account;
            this.direction = direction;
            this.allowance = account.of(direction);
        }

        void read() {
            Allowance.Usage usage = allowance.takeUsage(loop.nowNs());
            paidBytes += usage.paidBytes();
            emptyNs += usage.emptyNs();
            if (!usage.isNone()) {
                usedNs = loop.nowNs();
                metrics.add(account.user(), direction, usage);
            } else if (!hasNews()) {
                sinceNs = loop.nowNs();
            }
        }

        /** An idle user has only a small share here, and should not wait a period for more. */
        void onEmpty() {
            if (!claimed) {
                read();
                outdated = true;
                ask(false);
            }
        }

        void setRate(double bytesPerS) {
            long depthNs = direction == Direction.PUBLISH ? periodNs / BURSTS_IN_A_PERIOD : periodNs;
            allowance.setRate(bytesPerS, depthNs, loop.nowNs());
            account.known().complete(null);
            if (!claimed) {
                allowance.whenEmpty(() -> loop.execute(this::onEmpty));
            }
        }

        boolean hasNews() {
            return paidBytes != 0 || emptyNs > 0 || claimed;
        }

        Claim takeClaim() {
            long elapsedNs = Math.max(1, loop.nowNs() - sinceNs);
            boolean wakes = !claimed && allowance.spareBytes(loop.nowNs()) <= 0;
            Claim claim = new Claim(
                    account.user(),
                    direction,
                    paidBytes,
                    elapsedNs,
                    wakes ? 1 : Math.min(1, (double) emptyNs / elapsedNs));
            sinceNs = loop.nowNs();
            paidBytes = 0;
            emptyNs = 0;
            outdated = false;
            claimed = !claim.isIdle();
            return claim;
        }
    }

    private QuotaAgent(Host host, Loop loop) {
        this.loop = loop;
        this.accounts = host.accounts();
        this.metrics = new UserMetrics(host.metrics());
    }

    /** Call it before any client is served. {@code loop} is any. */
    public static void start(Host host, Agent agent, Loop loop) {
        QuotaAgent quotas = new QuotaAgent(host, loop);
        host.accounts().onOpened(quotas::onOpened);
        agent.onJoined(loop, joined -> {
            quotas.cluster = joined;
            joined.onChange(() -> quotas.onView(joined.view()));
            quotas.onView(joined.view());
        });
    }

    /** On any thread. */
    private void onOpened(Account account) {
        if (changed != null) {
            Stream.of(Direction.values())
                    .forEach(direction -> account.of(direction).setRate(FIRST_BYTES_PER_S, Pace.TICK_NS, loop.nowNs()));
        } else {
            account.known().complete(null);
        }
        loop.execute(() -> {
            meters.put(
                    account,
                    Stream.of(Direction.values())
                            .map(direction -> new Meter(account, direction))
                            .toList());
            keepTicking();
            ask(false);
        });
    }

    private void onView(ClusterView view) {
        if (view.facts() != facts) {
            facts = view.facts();
            QuotasChanged latest = view.fact(QuotasChanged.class);
            if (latest != null && !latest.equals(changed)) {
                changed = latest;
                all().forEach(meter -> meter.outdated = true);
                ask(false);
            }
        }
    }

    private void keepTicking() {
        if (!ticking && !meters.isEmpty()) {
            ticking = true;
            loop.schedule(Pace.TICK_NS, this::onTick);
        }
    }

    private void onTick() {
        ticking = false;
        all().forEach(Meter::read);
        metrics.onTick();
        for (Account account : List.copyOf(meters.keySet())) {
            if (meters.getOrDefault(account, List.of()).stream()
                    .allMatch(meter -> loop.nowNs() - meter.usedNs > IDLE_NS)) {
                meters.remove(account);
                accounts.close(account);
            }
        }
        ask(++ticks * Pace.TICK_NS >= periodNs);
        keepTicking();
    }

    private void ask(boolean isReportDue) {
        if (asking || cluster == null || changed == null) {
            return;
        }
        List<Meter> asked = all().filter(meter -> meter.outdated || (isReportDue && meter.hasNews()))
                .toList();
        if (!asked.isEmpty()) {
            asking = true;
            ticks = isReportDue ? 0 : ticks;
            cluster.askRoot(
                    new AskShares(
                            cluster.self().id(),
                            asked.stream().map(Meter::takeClaim).toList()),
                    shares -> onShares(asked, shares),
                    failure -> {
                        asking = false;
                        asked.forEach(meter -> meter.outdated = true);
                    });
        }
    }

    private void onShares(List<Meter> asked, Shares answer) {
        asking = false;
        periodNs = answer.periodNs();
        for (int i = 0; i < asked.size(); i++) {
            asked.get(i).setRate(answer.shares().get(i).bytesPerS());
        }
        ask(false);
    }

    private Stream<Meter> all() {
        return meters.values().stream().flatMap(List::stream);
    }
}
