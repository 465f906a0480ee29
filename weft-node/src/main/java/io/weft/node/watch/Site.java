package io.weft.node.watch;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.weft.client.GroupLag;
import io.weft.client.Lag;
import io.weft.client.Trouble;
import io.weft.client.WeftException;
import io.weft.core.Node;
import io.weft.core.api.FrontRoutes;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.membership.Health;
import io.weft.core.membership.ReturnGate;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.front.Status;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The page, the metrics and the probes. All of it is read-only, and is made on a loop that no role uses. Any thread may ask. */
public final class Site {
    /** In a larger cluster only the voters report groups and topics, since each scrape of those asks about all of them. */
    private static final int MOST_SURVEYING_NODES = 12;

    private static final String METRICS_TYPE = "text/plain; version=0.0.4";
    private static final Pattern USER_LABEL = Pattern.compile("[{,]user=\"([^\"]*)\"");

    private final PrometheusMeterRegistry metrics;
    private final Node node;
    private final ReturnGate gate;
    private final Loop loop;
    private final MemoryShare answers;
    private final int id;
    private final String address;
    private volatile boolean stopping;

    // Made when first needed, which keeps their classes out of a node's start.
    private @Nullable Survey survey;
    private @Nullable ObjectMapper json;
    private boolean watchesJvm;

    /** What the page fetches every second. */
    private record Overview(
            int servedBy,
            Status.@Nullable Report status,
            HealthSummary summary,
            Survey.Sample sample,
            List<Double> bucketsMs,
            List<GroupRow> groups,
            Survey.Totals totals) {}

    private record GroupRow(
            String name,
            String mode,
            List<String> topics,
            int members,
            @Nullable Long lag,
            @Nullable Long lost,
            @Nullable Long behindMs,
            @Nullable Long oldestUnread,
            @Nullable String why) {
        static GroupRow of(WatchedGroup group, Optional<GroupLag> counted, Principal watcher) {
            Lag lag = counted.flatMap(GroupLag::lag).orElse(null);
            return new GroupRow(
                    group.name(),
                    group.mode(),
                    group.topicsShownTo(watcher),
                    group.members(),
                    lag == null ? null : lag.messages(),
                    lag == null ? null : lag.lost(),
                    counted.flatMap(GroupLag::behind)
                            .map(behind -> behind.age().toMillis())
                            .orElse(null),
                    counted.flatMap(GroupLag::behind)
                            .flatMap(
                                    behind -> behind.position().stream().boxed().findAny())
                            .orElse(null),
                    counted.flatMap(GroupLag::trouble).map(Trouble::detail).orElse(null));
        }
    }

    /** Make it before the node starts. */
    public Site(Host host, PrometheusMeterRegistry metrics, Node node) {
        this.metrics = metrics;
        this.node = node;
        gate = node.watchReturns();
        loop = host.newLoop("web");
        answers = host.memory().share(MemoryUse.WEB_ANSWERS);
        id = host.settings().get(NodeSettings.NODE_ID);
        address = NodeSettings.address(host.settings());
        node.front().onRequest(Vitals.AskVitals.class, (cluster, request, reply) -> {
            if (FrontRoutes.isAdmin(reply)) {
                CompletableFuture.supplyAsync(() -> Vitals.read(id, metrics), loop)
                        .thenAcceptAsync(reply::send, cluster.loop());
            }
        });
    }

    /** For answers that wait to be sent. */
    public MemoryShare answers() {
        return answers;
    }

    /** From now on the node is not ready. */
    public void onStopping() {
        stopping = true;
    }

    /** Answers the paths that need no credentials. Each says one word. */
    public Optional<CompletableFuture<Answer>> probe(String path) {
        return switch (path) {
            case "/health" -> Optional.of(completedFuture(Answer.line(OK, "ok")));
            case "/ready" -> Optional.of(node.health().thenApply(this::readiness));
            default -> Optional.empty();
        };
    }

    /** No token can be checked while a cold start waits, and yet an alert must tell of that wait. */
    public Optional<Answer> withoutUsers(String path) {
        return path.equals("/metrics")
                ? Metrics.scrapeColdStart(metrics).map(text -> Answer.ok(METRICS_TYPE, text))
                : Optional.empty();
    }

    public CompletableFuture<Answer> get(QueryStringDecoder url, Principal watcher) {
        return onLoop(() -> switch (url.rawPath()) {
            case "/" -> file("page.html", "text/html");
            case "/page.css" -> file("page.css", "text/css");
            case "/page.js" -> file("page.js", "text/javascript");
            case "/detail.js" -> file("detail.js", "text/javascript");
            case "/group" -> group(url, watcher);
            case "/overview" -> overview(watcher);
            case "/metrics" -> metrics(watcher);
            default -> completedFuture(Answer.line(NOT_FOUND, "no such page. Try /, /metrics, /health or /ready"));
        });
    }

    private CompletableFuture<Answer> onLoop(Supplier<CompletableFuture<Answer>> task) {
        return CompletableFuture.supplyAsync(task, loop).thenCompose(answer -> answer);
    }

    private Answer readiness(Health health) {
        return !stopping && gate.passes(health)
                ? Answer.line(OK, "ready")
                : Answer.line(SERVICE_UNAVAILABLE, "waiting");
    }

    private CompletableFuture<Answer> metrics(Principal watcher) {
        return node.health()
                .thenComposeAsync(
                        health -> {
                            CompletableFuture<Survey.Consumption> seen =
                                    health.members() <= MOST_SURVEYING_NODES || health.isVoter()
                                            ? survey().consumption(watcher)
                                            : completedFuture(Survey.Consumption.NONE);
                            return seen.thenApplyAsync(
                                    consumption -> scrape(health.report(), consumption, watcher), loop);
                        },
                        loop);
    }

    private Answer scrape(Optional<Status.Report> status, Survey.Consumption consumption, Principal watcher) {
        if (!watchesJvm) {
            watchesJvm = true;
            Metrics.watchJvm(metrics);
        }
        return Answer.ok(METRICS_TYPE, scrapeNode(watcher) + Metrics.scrapeCluster(status, consumption));
    }

    private String scrapeNode(Principal watcher) {
        return metrics.scrape()
                .lines()
                .filter(line -> {
                    Matcher user = USER_LABEL.matcher(line);
                    return !user.find() || watcher.maySeeUser(user.group(1));
                })
                .collect(Collectors.joining("\n", "", "\n"));
    }

    private CompletableFuture<Answer> overview(Principal watcher) {
        CompletableFuture<Optional<Status.Report>> status = survey().status();
        CompletableFuture<Survey.Sample> sample = survey().sample();
        CompletableFuture<Survey.Consumption> seen = survey().consumption(watcher);
        CompletableFuture<Optional<UnfitBrokers>> unfit = survey().unfitBrokers();
        return CompletableFuture.allOf(status, sample, seen, unfit)
                .thenApplyAsync(
                        all -> asJson(new Overview(
                                id,
                                status.join().orElse(null),
                                HealthSummary.of(status.join(), unfit.join()),
                                sample.join(),
                                Metrics.BUCKETS_MS,
                                seen.join().groups().stream()
                                        .map(group ->
                                                GroupRow.of(group, seen.join().counted(group), watcher))
                                        .toList(),
                                seen.join().totals())),
                        loop);
    }

    private CompletableFuture<Answer> group(QueryStringDecoder url, Principal watcher) {
        String name;
        try {
            name = String.join("\0", url.parameters().getOrDefault("name", List.of()));
        } catch (IllegalArgumentException badEscape) {
            name = "";
        }
        if (!GroupMessages.isValidName(name)) {
            return completedFuture(Answer.line(BAD_REQUEST, "give one name: " + GroupMessages.NAME_RULE));
        } else if (!watcher.may(Principal.Right.WATCH, name)) {
            return completedFuture(Answer.line(FORBIDDEN, "no right to that group: use credentials that have it"));
        }
        return survey().detail(name)
                .handleAsync(
                        (detail, thrown) -> thrown == null
                                ? asJson(detail)
                                : thrown.getCause() instanceof WeftException failure
                                                && failure.code() == Failure.Code.NOT_FOUND
                                        ? Answer.line(NOT_FOUND, "there is no such group")
                                        : Answer.line(SERVICE_UNAVAILABLE, "the group does not answer: try again"),
                        loop);
    }

    private Answer asJson(Record shown) {
        if (json == null) {
            json = new ObjectMapper();
        }
        try {
            return Answer.ok("application/json", json.writeValueAsString(shown));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static CompletableFuture<Answer> file(String name, String type) {
        try (InputStream in = Objects.requireNonNull(Site.class.getResourceAsStream(name), name)) {
            return completedFuture(Answer.ok(type, new String(in.readAllBytes(), UTF_8)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Survey survey() {
        if (survey == null) {
            survey = new Survey(loop, address);
        }
        return survey;
    }
}
