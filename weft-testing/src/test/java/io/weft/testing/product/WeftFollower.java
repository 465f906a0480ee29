package io.weft.testing.product;

import static java.time.Duration.ofSeconds;

import io.weft.client.Bookmark;
import io.weft.client.GroupListener;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Transaction;
import io.weft.client.Transactor;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import io.weft.testing.product.Account.Claim;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads with Weft's client, accepts each loss that it is told of, and resumes from its bookmark or its group. */
final class WeftFollower extends Follower implements GroupListener {
    private static final Set<Failure.Code> PASSING =
            EnumSet.of(Failure.Code.UNREACHABLE, Failure.Code.UNAVAILABLE, Failure.Code.FENCED);

    /** Its longest rests go beyond this. */
    private static final Duration POLL_TIMEOUT = ofSeconds(8);

    private final Kind kind;
    private final Function<ReaderBuilder, ReaderBuilder> filter;
    private Weft weft;
    private Reader reader;
    private Transactor transactor;
    private CompletableFuture<?> commit;
    private String bookmark;
    private long storedPosition;
    private long lastPosition;
    private long openingNs;

    enum Kind {
        BOOKMARK,
        GROUP,
        /** The only member of a group that counts deliveries. */
        COUNTING,
        /** One of several members that share the keys, and an account. */
        SHARED
    }

    WeftFollower(Stage stage, Account account, Kind kind, Function<ReaderBuilder, ReaderBuilder> filter) {
        super(stage, account);
        this.kind = kind;
        this.filter = filter;
    }

    @Override
    boolean noticeCrash() {
        if (stage.readers().equals(weft)) {
            return false;
        }
        weft = stage.readers();
        transactor = null;
        commit = null;
        reader = null;
        return true;
    }

    @Override
    void step() {
        if (reader == null) {
            open();
        } else if (isHurried() || stage.random.nextInt(8) > 0) {
            poll();
            rest(ofSeconds(stage.random.nextInt(100) == 0 ? 30 : 1));
        } else {
            store(stage.random.nextInt(3) == 0 ? this::close : () -> {});
        }
    }

    @Override
    boolean hasReached(long end) {
        return reader != null
                && !isCommitting()
                && reader.isActive()
                && reader.hasCaughtUp(end)
                && (kind != Kind.SHARED || reader.slots().size() == 128);
    }

    @Override
    void onFailure(Throwable cause) {
        if (cause instanceof TrimmedException told && reader == null && kind == Kind.BOOKMARK) {
            when(builder().fromKept(told.start()).openAsync(), opened -> {
                hear(told, storedPosition);
                onOpened(opened);
            });
        } else if (!(cause instanceof WeftException failure && PASSING.contains(failure.code()))) {
            throw new AssertionError(account + " has failed: " + cause, cause);
        }
    }

    @Override
    void leave() {
        close();
    }

    @Override
    public void onRevoked(Reader from, Set<Integer> slots) {
        account.onResumed();
    }

    boolean isInGroup() {
        return kind != Kind.BOOKMARK;
    }

    /** Meanwhile its reader must not be used. */
    private boolean isCommitting() {
        return commit != null && !commit.isDone();
    }

    private ReaderBuilder builder() {
        ReaderBuilder builder = filter.apply(weft.reader().bufferBytes(64 << 10));
        return kind == Kind.BOOKMARK ? builder : builder.listener(this).pollTimeout(POLL_TIMEOUT);
    }

    private void open() {
        openingNs = stage.world.nowNs();
        when((bookmark == null ? builder() : builder().from(Bookmark.parse(bookmark))).openAsync(), this::onOpened);
    }

    private void onOpened(Reader opened) {
        stage.note("%s opens at %d", account, opened.position());
        reader = opened;
        lastPosition = storedPosition - 1;
        account.onBegun();
        account.onResumed();
        if (kind == Kind.BOOKMARK) {
            store(() -> {});
        }
    }

    private void poll() {
        try {
            for (Message message : reader.poll(Duration.ZERO, isHurried() ? 1000 : 1 + stage.random.nextInt(40))) {
                if (kind == Kind.BOOKMARK && message.position() <= lastPosition) {
                    throw account.violation("got %d after %d", message.position(), lastPosition);
                }
                lastPosition = message.position();
                account.onMessage(message.position(), sent -> sent.matches(message));
                account.checkNotSkipped(message.position(), openingNs);
                if (kind == Kind.COUNTING) {
                    account.onCounted(message.position(), message.earlierDeliveries());
                }
                account.states.onMessage(message, kind == Kind.SHARED);
            }
        } catch (TrimmedException told) {
            hear(told, reader.position());
            reader.seek(told.start());
        } catch (WeftException failure) {
            onFailure(failure);
            close();
        }
    }

    private void hear(TrimmedException told, long position) {
        Claim claim = kind == Kind.SHARED ? Claim.LOSS : Claim.NEW_LOSS;
        if (position < stage.mandate.uncountedTo) {
            claim = Claim.NOTHING;
        } else if (told.getMessage().contains("tombstones")) {
            claim = Claim.TOMBSTONES;
        }
        account.onTold(position, claim, told.getMessage());
    }

    private void store(Runnable then) {
        long position = reader.position();
        boolean isActive = reader.isActive();
        Runnable stored = () -> {
            stage.note("%s has stored %d", account, position);
            storedPosition = position;
            if (isActive) {
                account.onStored();
            }
            then.run();
        };
        if (kind == Kind.BOOKMARK) {
            bookmark = reader.bookmark().toString();
            stored.run();
        } else if (stage.random.nextInt(3) > 0) {
            when(reader.commitAsync(), done -> stored.run());
        } else if (transactor == null) {
            when(weft.transactor("member-" + stage.random.nextLong()).openAsync(), opened -> transactor = opened);
        } else {
            when(transactor.beginAsync(reader), transaction -> end(transaction, stored));
        }
    }

    /** Unless it is committed, the reader goes back as if it had been opened again. */
    private void end(Transaction transaction, Runnable stored) {
        account.onResumed();
        if (stage.random.nextInt(3) == 0) {
            when(transaction.abortAsync(), done -> stage.note("%s has aborted", account));
        } else {
            commit = transaction.commitAsync();
            when(commit, run -> stored.run());
        }
    }

    private void close() {
        when(reader.closeAsync(), closed -> {});
        reader = null;
        rest(ofSeconds(stage.random.nextInt(3) == 0 ? 60 : 3));
    }

    @Override
    public String toString() {
        if (reader == null) {
            return super.toString() + ", closed";
        }
        return super.toString() + (isCommitting() ? ", committing" : " at " + reader.position());
    }
}
