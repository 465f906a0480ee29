package io.weft.node.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.weft.client.Gateway;
import io.weft.client.GroupListener;
import io.weft.client.Internals;
import io.weft.client.MessageView;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.netty.Sockets;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's member whose application is at the other end of a stream. A reader of the Java client is the member. This polls it as a
 * careful application would, and tells the client of each change of keys in its place among the messages.
 *
 * <p>A reader hands slots over in a poll. So when some are revoked, this does not poll until all that it has delivered is committed, or the
 * group has taken them.
 */
final class GroupStream implements GroupListener {
    static final List<String> PARAMETERS = List.of(
            "group",
            "shared",
            "follow",
            "from",
            "topic",
            "max_uncommitted",
            "paced",
            "session_timeout_ms",
            "poll_timeout_ms",
            "name",
            "accept_loss",
            "count_deliveries",
            "terse");

    /** What it takes beyond a plain read: the slots' positions, several times over, and once for each pass. */
    static final int BYTES = (16 + IssuedReceipts.MOST_PASSES) * Slots.COUNT * Long.BYTES;

    // The most that one poll delivers, if deliveries are counted.
    private static final int ROUND_MESSAGES = 4096;
    private static final int ROUND_BYTES = 256 << 10;

    private final MessagesApi api;
    private final Principal caller;
    private final Exchange exchange;
    private final Duration sessionTimeout;
    private final String group;
    private final long maxUncommitted;
    private final boolean isPaced;
    private final boolean acceptsLoss;
    private final boolean counts;
    private final Runnable wake;
    private @Nullable Reader reader;
    private volatile @Nullable IssuedReceipts receipts;
    private long number;

    /** The slots that the client knows it has. */
    private Slots told = Slots.NONE;

    /** Those that it was told to give up, and that have not gone yet. */
    private Slots revoking = Slots.NONE;

    /** Those that have gone with uncommitted work, or without a warning, and of which it has not heard. */
    private Slots lost = Slots.NONE;

    /** Whether it has been asked to commit since the last message. */
    private boolean isPaused;

    /** Ends a poll before a message that must wait for a commit. */
    private static final class NoRoom extends RuntimeException {
        private static final long serialVersionUID = 1;

        NoRoom() {
            super(null, null, false, false);
        }
    }

    /** Sets the builder up. {@code wake} asks for another poll. */
    GroupStream(
            MessagesApi api, Principal caller, Exchange exchange, Query query, ReaderBuilder builder, Runnable wake) {
        this.api = api;
        this.caller = caller;
        this.exchange = exchange;
        this.wake = wake;
        group = query.name("group").orElseThrow();
        requireGroup(caller, group);
        if (!query.flag("follow")) {
            throw Problem.INVALID.because("a member can commit only while its stream is open: add follow=true");
        }
        maxUncommitted = query.number("max_uncommitted", 1, Long.MAX_VALUE).orElse(Long.MAX_VALUE);
        isPaced = query.flag("paced");
        acceptsLoss = query.flag("accept_loss");
        builder.group(group).listener(this).stallTimeout(Deadline.PATIENCE.multipliedBy(3));
        builder.memberName(query.name("name").orElse("http"));
        Internals.forClient(builder, exchange.clientHost(), this::waitedNs);
        query.number("poll_timeout_ms", 1000, Integer.MAX_VALUE)
                .map(Duration::ofMillis)
                .ifPresent(builder::pollTimeout);
        counts = query.flag("count_deliveries");
        if (counts) {
            builder.countDeliveries();
        }
        if (query.flag("shared")) {
            builder.sharedByKey();
        }
        sessionTimeout = query.number(
                        "session_timeout_ms", 500, Duration.ofHours(1).toMillis())
                .map(Duration::ofMillis)
                .orElse(Deadline.PATIENCE.dividedBy(2));
        builder.sessionTimeout(sessionTimeout);
    }

    static void requireGroup(Principal caller, String group) {
        if (!GroupMessages.isValidName(group)) {
            throw Problem.INVALID.because(GroupMessages.NAME_RULE);
        } else if (!caller.may(Principal.Right.GROUP, group)) {
            throw Problem.DENIED.because("these credentials lack the right --group " + group + ": ask an admin for it");
        }
    }

    void begin(Reader opened) {
        reader = opened;
        number = api.members().add(this);
        receipts = new IssuedReceipts(api.loop(), opened, api.members().nodeId(), number);
        Loop.Timer watch = api.loop().every(Times.SLOW_TICK_NS, this::leaveIfClientIsGone);
        exchange.whenEnded(() -> {
            watch.cancel();
            api.members().remove(number);
        });
    }

    /** A machine that fails closes no connection, and the node would go on confirming its member. Heartbeats show it. */
    private void leaveIfClientIsGone() {
        if (Sockets.isUnansweredFor(exchange.channel(), sessionTimeout)) {
            exchange.abort();
        }
    }

    /** Whether its last poll ended for want of a commit, so that what the reader has fetched may lie unused for long. */
    boolean awaitsCommit() {
        return !receipts().isAllStored()
                && (isPaused || !revoking.isEmpty() || receipts().unreturned() >= room());
    }

    /** How many messages it may have beyond its last receipt. */
    private long room() {
        return isPaced ? Math.min(maxUncommitted, receipts().secondOfWork()) : maxUncommitted;
    }

    boolean isOf(String name, long user) {
        return group.equals(name) && caller.id() == user;
    }

    /** A receipt that comes back makes room at once. One that is stored may end a wait. */
    CompletableFuture<?> commit(MemberReceipt receipt, boolean wantsMore) {
        CompletableFuture<?> stored = receipts().commit(receipt);
        if (wantsMore) {
            receipts().onAskedForMore();
        }
        wake.run();
        return stored.whenComplete((done, thrown) -> wake.run());
    }

    /**
     * Prints the next message and the notices before it, and returns how many messages there were. If deliveries are counted, it prints a
     * round of them and waits for their commit, so that a poison message raises no other's count.
     */
    int poll(MessagePrinter printer, Consumer<MessageView> print, boolean onlySmall) {
        Slots revoked = Gateway.slotsToRevoke(reader());
        if (!revoked.isEmpty()) {
            Slots fresh = revoked.without(revoked.without(told));
            revoking = revoking.with(fresh);
            told = told.without(fresh);
            announce(printer, "revoked", fresh);
            if (!receipts().isAllStored()) {
                return 0;
            }
        }
        if (receipts().unreturned() >= (counts ? 1 : room())) {
            Gateway.takeNews(reader());
            announceChanges(printer);
            return 0;
        } else if (counts && onlySmall) {
            throw new LargeLine();
        }
        try {
            long before = printer.printedBytes();
            int polled =
                    Gateway.poll(reader(), counts ? (int) Math.min(maxUncommitted, ROUND_MESSAGES) : 1, message -> {
                        announceChanges(printer);
                        if (!message.isReadable() && !receipts().isAllStored()) {
                            // It ends the stream, which then takes no commit.
                            pause(printer);
                            throw new NoRoom();
                        }
                        print.accept(message);
                        return printer.printedBytes() - before < ROUND_BYTES;
                    });
            announceChanges(printer);
            if (counts && polled > 0) {
                pause(printer);
            }
            return polled;
        } catch (NoRoom full) {
            return 0;
        } catch (TrimmedException loss) {
            announceChanges(printer);
            onTrimmed(printer, loss);
            return 0;
        }
    }

    void deliver(MessagePrinter printer, MessageView message) throws IOException {
        isPaused = false;
        printer.print(message, receipts().forMessage(message.receipt()), counts);
    }

    ObjectNode heartbeat() {
        return newLine().put("heartbeat", true).put("receipt", receipts().forNotice());
    }

    @Override
    public void onRevoked(Reader member, Set<Integer> slots) {
        Slots gone = Slots.where(slots::contains);
        if (gone.without(revoking).isEmpty() && receipts().isAllStored()) {
            revoking = revoking.without(gone);
        } else {
            onLost(member, slots);
        }
    }

    @Override
    public void onLost(Reader member, Set<Integer> slots) {
        lost = lost.with(Slots.where(slots::contains));
    }

    /** Slots whose revocation has been called off are assigned again, and go on where they were. */
    private void announceChanges(MessagePrinter printer) {
        if (!lost.isEmpty()) {
            receipts().onKeysLost();
            announce(printer, "lost", lost);
            told = told.without(lost);
            lost = Slots.NONE;
        }
        Slots held = Gateway.slots(reader());
        if (!held.equals(told)) {
            announce(printer, "assigned", held.without(told));
            told = held;
        }
        revoking = Slots.NONE;
    }

    /**
     * After a seek, the commit of the last message before a loss would pass the loss too, and the client may not have read the notice by
     * then. And a stream that has ended takes no commit. So either waits until all is committed.
     */
    private void onTrimmed(MessagePrinter printer, TrimmedException loss) {
        if (!receipts().isAllStored()) {
            pause(printer);
            return;
        }
        isPaused = false;
        ObjectNode notice = newLine()
                .put("notice", "trimmed")
                .put("from", reader().receipt().position())
                .put("to", loss.start())
                .put("certain", loss.isCertain())
                .put("message", loss.getMessage());
        if (!acceptsLoss) {
            print(printer, notice);
            throw Problem.TRIMMED.because("messages were deleted before this group read them:"
                    + " join with accept_loss=true to go on with what is kept, or reset the group");
        }
        receipts().retireAll();
        reader().seek(loss.start());
        print(printer, notice);
        wake.run();
    }

    private void pause(MessagePrinter printer) {
        if (!isPaused) {
            isPaused = true;
            print(printer, newLine().put("notice", "paused"));
        }
    }

    private void announce(MessagePrinter printer, String kind, Slots slots) {
        if (!slots.isEmpty()) {
            ObjectNode notice = newLine().put("notice", kind);
            slots.stream().forEach(notice.putArray("slots")::add);
            print(printer, notice);
        }
    }

    private void print(MessagePrinter printer, ObjectNode notice) {
        try {
            printer.print(notice.put("receipt", receipts().forNotice()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long waitedNs() {
        IssuedReceipts issued = receipts;
        return issued == null ? 0 : issued.waitedNs();
    }

    private static ObjectNode newLine() {
        return JsonNodeFactory.instance.objectNode();
    }

    private Reader reader() {
        return Objects.requireNonNull(reader);
    }

    private IssuedReceipts receipts() {
        return Objects.requireNonNull(receipts);
    }
}
