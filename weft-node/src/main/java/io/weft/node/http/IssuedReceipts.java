package io.weft.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.Gateway;
import io.weft.client.Reader;
import io.weft.client.Receipt;
import io.weft.client.WeftException;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Turns a member's {@link Receipt}s into text and back, and knows how much of what was delivered is uncommitted. It keeps one receipt for each
 * pass, and nothing for a message.
 */
final class IssuedReceipts {
    /** The receipts of older ones are refused. */
    static final int MOST_PASSES = 32;

    private static final long NOT_WAITING = Long.MIN_VALUE;

    private final Loop loop;
    private final Reader reader;
    private final int node;
    private final long stream;

    /** The latest receipt of each pass that may yet be committed. */
    private final TreeMap<Long, Receipt> passes = new TreeMap<>();

    private final Pace pace = new Pace();
    private String prefix = "";

    /** Receipts of earlier passes are from before the member lost keys. */
    private long firstPass;

    private @Nullable MemberReceipt lastStored;

    // Counts of messages: those sent, those whose receipts have come back, and those whose commits have been stored.
    private long delivered;
    private long returned;
    private long stored;

    /** Since when the oldest message whose receipt has not come back has been the oldest. */
    private volatile long waitingSinceNs = NOT_WAITING;

    /** The group has dropped it with work in hand. It must not join again until that has moved on. */
    private volatile boolean isOut;

    /** Its id when it last issued a receipt. */
    private long member;

    IssuedReceipts(Loop loop, Reader reader, int node, long stream) {
        this.loop = loop;
        this.reader = reader;
        this.node = node;
        this.stream = stream;
    }

    String forMessage(Receipt receipt) {
        if (delivered++ == returned) {
            waitingSinceNs = loop.nowNs();
        }
        pace.onProgress(delivered, returned, loop.nowNs());
        return issue(receipt);
    }

    /** For all that has been delivered. */
    String forNotice() {
        return issue(reader.receipt());
    }

    long unreturned() {
        return delivered - returned;
    }

    long secondOfWork() {
        return pace.limit();
    }

    void onAskedForMore() {
        pace.onAskedForMore(unreturned());
    }

    boolean isAllStored() {
        return stored == delivered;
    }

    /** Any thread may ask. */
    long waitedNs() {
        long sinceNs = waitingSinceNs;
        if (isOut) {
            return Long.MAX_VALUE;
        }
        return sinceNs == NOT_WAITING ? 0 : loop.nowNs() - sinceNs;
    }

    /** A client that commits an earlier receipt has not heard of the loss yet, and is told. */
    void onKeysLost() {
        isOut |= returned < delivered && Gateway.memberId(reader) != member;
        passes.clear();
        firstPass = Gateway.pass(reader.receipt());
        stored = Gateway.slots(reader).isEmpty() ? delivered : stored;
    }

    /** All is stored, and the pass is about to end. Its receipts store nothing more. */
    void retireAll() {
        lastStored = new MemberReceipt(node, stream, 0, Gateway.pass(reader.receipt()), Long.MAX_VALUE, delivered);
        passes.clear();
    }

    CompletableFuture<?> commit(MemberReceipt receipt) {
        Receipt latest = passes.get(receipt.pass());
        if (receipt.delivered() > delivered
                || receipt.pass() > Gateway.pass(reader.receipt())
                || (latest != null && receipt.position() > latest.position())) {
            return refuse(Failure.Code.INVALID, "the stream has given no such receipt");
        }
        if (receipt.delivered() > returned) {
            returned = receipt.delivered();
            isOut = false;
            waitingSinceNs = returned == delivered ? NOT_WAITING : loop.nowNs();
            pace.onProgress(delivered, returned, loop.nowNs());
        }
        if (receipt.pass() < firstPass) {
            return refuse(
                    Failure.Code.FENCED,
                    "this member has lost keys since it got that receipt, so nothing was stored:"
                            + " read on to the notice, and commit its receipt for the other keys");
        } else if (lastStored != null && !receipt.isAfter(lastStored)) {
            return completedFuture(true);
        } else if (latest == null) {
            return refuse(Failure.Code.FENCED, "keys have moved too often since that receipt: commit a later one");
        }
        return reader.commitAsync(Gateway.earlier(latest, receipt.position())).thenRun(() -> onStored(receipt));
    }

    private void onStored(MemberReceipt receipt) {
        if (lastStored == null || receipt.isAfter(lastStored)) {
            lastStored = receipt;
            stored = Math.max(stored, receipt.delivered());
            passes.headMap(receipt.pass()).clear();
        }
    }

    private String issue(Receipt receipt) {
        long pass = Gateway.pass(receipt);
        Receipt before = passes.get(pass);
        if (before == null) {
            member = Gateway.memberId(reader);
            prefix = new MemberReceipt(node, stream, member, pass, 0, 0).prefix();
        }
        if (before == null || receipt.position() > before.position()) {
            passes.put(pass, receipt);
        }
        if (passes.size() > MOST_PASSES) {
            passes.pollFirstEntry();
        }
        return MemberReceipt.text(prefix, receipt.position(), delivered);
    }

    private static CompletableFuture<?> refuse(Failure.Code code, String why) {
        return failedFuture(new WeftException(code, why));
    }
}
