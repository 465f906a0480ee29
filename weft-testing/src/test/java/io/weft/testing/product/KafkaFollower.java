package io.weft.testing.product;

import static java.time.Duration.ofSeconds;

import io.weft.client.GroupInfo;
import io.weft.client.KafkaGroups;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.testing.kafka.SimFetching;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.kafka.SimFetching.Seen;
import io.weft.testing.product.Account.Claim;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Consumes one partition as Kafka's clients do with {@code auto.offset.reset=earliest}, and resumes from its group's commit at any listener.
 * It seeks to the start too if it is stopped among renumbered records.
 */
final class KafkaFollower extends Follower {
    private final TopicPartition partition;
    private final OffsetBook book;
    private final String group;
    private SimFetching listener;
    private SimFetching.Connection connection;
    private Weft weft;
    private long offset = -1;
    /** One past the position of the last record that it got. */
    private long position;
    /** The book's numbering when it was given its offset. */
    private int numbering;

    private int fetchesAtEnd;
    private Errors lastError = Errors.NONE;

    KafkaFollower(Stage stage, OffsetBook book, String group, TopicPartition partition) {
        super(
                stage,
                new Account(
                        stage,
                        group + " of Kafka's " + partition,
                        Removal.Path.KAFKA,
                        sent -> stage.isIn(partition, sent)));
        this.book = book;
        this.group = group;
        this.partition = partition;
    }

    @Override
    boolean noticeCrash() {
        if (stage.readers().equals(weft) && (listener == null || listener.isAlive())) {
            return false;
        }
        weft = stage.readers();
        listener = null;
        return true;
    }

    @Override
    void step() {
        if (listener == null) {
            listener = stage.anyListener().orElse(null);
            connection = listener == null ? null : listener.connect();
        } else if (offset < 0) {
            reset(account::onBegun);
        } else if (isHurried() || stage.random.nextInt(20) > 0) {
            int asked = book.numbering();
            when(
                    connection.fetch(Map.of(partition, offset), isHurried() ? 64 << 10 : 4 << 10, 100),
                    fetched -> onFetched(fetched.get(0), asked));
            rest(ofSeconds(2));
        } else {
            commitAndResume();
        }
    }

    @Override
    void hurryTo(long end) {
        super.hurryTo(end);
        fetchesAtEnd = 0;
    }

    /** The first of those fetches may be from before the last publish. */
    @Override
    boolean hasReached(long end) {
        return fetchesAtEnd >= 2;
    }

    @Override
    void onFailure(Throwable cause) {
        if (!(cause instanceof WeftException || cause instanceof RetriableException)) {
            throw new AssertionError(account + " has failed: " + cause, cause);
        }
        listener = null;
    }

    private void onFetched(Fetched fetched, int asked) {
        lastError = fetched.error();
        boolean isStopped = lastError == Errors.CORRUPT_MESSAGE
                && fetched.from() < fetched.earliest()
                && book.mayBeRenumbered(fetched.earliest());
        if (isStopped || lastError == Errors.OFFSET_OUT_OF_RANGE) {
            boolean isRenumbered = !book.isCurrent(numbering);
            Claim claim = isStopped ? Claim.NOTHING : isRenumbered ? Claim.LOSS : Claim.NEW_LOSS;
            reset(() -> {
                account.onTold(
                        position,
                        claim,
                        "offset " + fetched.from() + " gets " + fetched.error() + ", and the earliest is " + offset);
                position = isRenumbered ? 0 : position;
            });
        } else if (lastError == Errors.NONE) {
            fetched.records().stream().filter(seen -> seen.offset() >= offset).forEach(seen -> onRecord(seen, asked));
            if (fetched.next() != offset) {
                stage.note("%s goes from offset %d to %d, and is at %d", account, offset, fetched.next(), position);
            }
            offset = fetched.next();
            fetchesAtEnd = offset >= fetched.watermark() ? fetchesAtEnd + 1 : 0;
        } else {
            onFailure(lastError.exception());
        }
    }

    private void onRecord(Seen seen, int asked) {
        if (seen.position() < position && book.isCurrent(numbering)) {
            throw account.violation("got %s after position %d", seen, position - 1);
        }
        numbering = asked;
        position = seen.position() + 1;
        book.note(partition, seen, asked);
        account.onMessage(seen.position(), sent -> seen.offset() <= sent.position());
    }

    private void reset(Runnable then) {
        int asked = book.numbering();
        when(connection.list(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP), answer -> {
            lastError = Errors.forCode(answer.errorCode());
            if (lastError == Errors.NONE) {
                offset = answer.offset();
                numbering = asked;
                then.run();
            }
        });
    }

    /** A listener stamps no commit before the first renumbering. */
    private void commitAndResume() {
        GroupInfo.Offset commit = new GroupInfo.Offset(offset, "");
        if (book.numbering() == 0) {
            storeAndResume(commit);
        } else {
            when(listener.stamped(commit), this::storeAndResume);
        }
    }

    private void storeAndResume(GroupInfo.Offset commit) {
        Map<String, GroupInfo.Offset> offsets = Map.of(
                KafkaGroups.IDLE, new GroupInfo.Offset(0, ""), partition.topic() + "/" + partition.partition(), commit);
        when(
                weft.groups().commitOffsetsAsync(group, 1, new TreeMap<>(offsets)),
                done -> when(listener.committed(group, partition), committed -> {
                    if (committed != offset) {
                        stage.note("%s has committed %s, and is given %d", account, commit, committed);
                    }
                    offset = committed < 0 ? offset : committed;
                    listener = null;
                    rest(ofSeconds(60));
                }));
    }

    @Override
    public String toString() {
        return super.toString() + " at offset " + offset + " with " + lastError;
    }
}
