package io.weft.client;

import io.weft.client.publish.Options;
import io.weft.client.publish.PublishLoop;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.Stamps;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Names;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link Publisher}. One builder can open any number of them. */
public final class PublisherBuilder {
    private static final Duration LONGEST = Duration.ofDays(365);

    private final Weft weft;
    private String name = "";
    private int term;
    private long user;
    private boolean acceptsRepeats;
    private int stamp = Stamps.NONE;
    private int keptOutcomes;
    private @Nullable Boolean stopAtLoss;
    private boolean ownConnections;
    private boolean timesFromProgress;
    private int spread = 3;
    private Compression compression = Compression.NONE;
    private int batchBytes = 128 << 10;
    private int maxMessageBytes = 1 << 20;
    private long bufferBytes = 32 << 20;
    private long lingerNs;
    private long deliveryTimeoutNs = Duration.ofSeconds(30).toNanos();
    private long giveUpTimeoutNs = Duration.ofSeconds(30).toNanos();
    private @Nullable Options lastOptions;

    PublisherBuilder(Weft weft) {
        this.weft = weft;
    }

    /** Opening a name fences its earlier publisher, and tells how far that one got: see {@link Publisher#orderedBefore}. */
    public PublisherBuilder name(String name) {
        within("the length of a name", name.length(), 1, OpenPublisher.MAX_NAME_CHARS);
        Names.requireWhole("a publisher's name", name);
        this.name = name;
        return this;
    }

    /**
     * Opens the name even if a recovery has lost its count. {@link Publisher#orderedBefore} is then the lowest that is possible, so to resume
     * there may repeat messages. Later opens of the name need no such consent.
     */
    public PublisherBuilder acceptRepeats(boolean accepts) {
        this.acceptsRepeats = accepts;
        return this;
    }

    /**
     * Makes the name temporary: the cluster deletes it once it has been idle for {@code name.expiry}. A higher term than
     * the name had starts its count afresh, and from then on an open with a lower term fails as {@code FENCED}.
     */
    public PublisherBuilder term(int term) {
        this.term = (int) within("term", term, 1, Integer.MAX_VALUE);
        return this;
    }

    /**
     * With a term, promises to publish only messages of this hour since 1970, or earlier ones. The open fails as {@code
     * NOT_FOUND} if the name has no messages, but may have had some of this hour before it was deleted. That is safe
     * with any clocks, as long as a message is given the same hour whenever it is sent. The name is kept until {@code
     * name.expiry} after its latest hour.
     */
    public PublisherBuilder stamp(int hour) {
        this.stamp = (int) within("stamp", hour, 1, Stamps.MAX);
        return this;
    }

    /** For a gateway with the admin right: counts a new name among those of the user with this principal's id. */
    PublisherBuilder forUser(long principal) {
        this.user = principal;
        return this;
    }

    /**
     * Has the cluster keep the outcomes of the name's latest batches for {@link Publisher#unconfirmedBefore}, even once
     * they have been delivered. It is for a program that passes outcomes on, and may fail before it has.
     */
    public PublisherBuilder keepOutcomes(int batches) {
        this.keptOutcomes = (int) within("keepOutcomes", batches, 0, Outcomes.MOST_KEPT);
        return this;
    }

    /** Whether one lost batch makes all later ones lost too, so the log holds a clean prefix. The default with a name. */
    public PublisherBuilder stopAtLoss(boolean stop) {
        this.stopAtLoss = stop;
        return this;
    }

    public PublisherBuilder stopAtLoss() {
        return stopAtLoss(true);
    }

    /** Whether it has connections of its own, as it would in a process of its own. It still shares threads. */
    public PublisherBuilder ownConnections(boolean own) {
        this.ownConnections = own;
        return this;
    }

    public PublisherBuilder ownConnections() {
        return ownConnections(true);
    }

    /** How many brokers it uses in a busy cluster, 3 by default. It takes more by itself when its rate needs them. */
    public PublisherBuilder spread(int brokers) {
        this.spread = (int) within("spread", brokers, 1, 1_000);
        return this;
    }

    /** Throws {@link IllegalStateException} if that kind's library cannot be loaded. */
    public PublisherBuilder compression(Compression compression) {
        compression.requireUsable();
        this.compression = compression;
        return this;
    }

    /** The size at which single messages start a new batch, 128 KiB by default. */
    public PublisherBuilder batchBytes(int bytes) {
        this.batchBytes = (int) within("batchBytes", bytes, 1, Batches.MAX_BYTES / 2);
        return this;
    }

    /** The limit on a message's key, value and headers together: 1 MiB by default, and at most 8 MiB. */
    public PublisherBuilder maxMessageBytes(int bytes) {
        this.maxMessageBytes = (int) within("maxMessageBytes", bytes, 1, Batches.MAX_BYTES / 2);
        return this;
    }

    /** How much memory its unanswered batches may take before publishing waits, 32 MiB by default. */
    public PublisherBuilder bufferBytes(long bytes) {
        this.bufferBytes = within("bufferBytes", bytes, 1, Long.MAX_VALUE);
        return this;
    }

    /** How long an unfilled batch waits for more messages. By default it does not, and batches grow with the load. */
    public PublisherBuilder linger(Duration linger) {
        this.lingerNs = nanos("linger", linger, 0);
        return this;
    }

    /** How long it tries to open, and to have each message ordered after its linger. 30 s by default. */
    public PublisherBuilder deliveryTimeout(Duration timeout) {
        this.deliveryTimeoutNs = nanos("deliveryTimeout", timeout, 1);
        return this;
    }

    /** How long it then waits to hear whether the batch is lost, before the outcome is unknown. 30 s by default. */
    public PublisherBuilder giveUpTimeout(Duration timeout) {
        this.giveUpTimeoutNs = nanos("giveUpTimeout", timeout, 1);
        return this;
    }

    /** For Weft's own use: every delivery timeout begins again whenever a batch is ordered, so waiting behind others loses nothing. */
    PublisherBuilder timeFromProgress() {
        this.timesFromProgress = true;
        return this;
    }

    /** Opens a publisher, or throws {@link WeftException}. */
    public Publisher open() {
        return weft.await(openAsync());
    }

    public CompletableFuture<Publisher> openAsync() {
        Options options = options();
        PublishLoop home = weft.nextPublishLoop();
        return Weft.start(
                home.loop(),
                (onOpened, onFailure) -> home.open(
                        options,
                        pipeline -> onOpened.accept(new Publisher(weft, home.loop(), options, pipeline)),
                        failure -> onFailure.accept(
                                new Failure(failure.code(), "could not open a publisher: " + failure.message()))));
    }

    Options options() {
        if (name.isEmpty() && (term > 0 || keptOutcomes > 0)) {
            throw new IllegalArgumentException("term and keepOutcomes need a name");
        }
        return shared(new Options(
                name,
                term,
                term > 0 ? stamp : Stamps.NONE,
                user,
                acceptsRepeats,
                keptOutcomes,
                stopAtLoss == null ? !name.isEmpty() : stopAtLoss,
                ownConnections,
                spread,
                compression,
                batchBytes,
                maxMessageBytes,
                bufferBytes,
                lingerNs,
                deliveryTimeoutNs,
                giveUpTimeoutNs,
                timesFromProgress));
    }

    private static long nanos(String setting, Duration value, long leastNs) {
        long valueNs = value.isNegative() ? -1 : (value.compareTo(LONGEST) > 0 ? LONGEST : value).toNanos();
        return within(setting + " in nanoseconds", valueNs, leastNs, Long.MAX_VALUE);
    }

    private static long within(String setting, long value, long least, long most) {
        if (value < least || value > most) {
            String range = most == Long.MAX_VALUE ? "at least " + least : "from " + least + " to " + most;
            throw new IllegalArgumentException(setting + " is " + value + ": it must be " + range);
        }
        return value;
    }

    /** Publishers with the same settings share one object, which then stays in the processor's cache. */
    private Options shared(Options options) {
        Options last = lastOptions;
        if (last != null && last.equals(options)) {
            return last;
        }
        lastOptions = options;
        return options;
    }
}
