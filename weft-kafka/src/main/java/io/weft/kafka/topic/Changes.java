package io.weft.kafka.topic;

import io.weft.kafka.common.Caller;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.topic.TopicMessages.Refused;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** The changes of topics that one of Kafka's requests asks for. Each is made or refused by itself. */
final class Changes {
    private final TopicTable table;
    private final Caller caller;
    private final List<TopicChange> changes = new ArrayList<>();
    private final List<Consumer<ApiError>> listeners = new ArrayList<>();

    Changes(TopicTable table, Caller caller) {
        this.table = table;
        this.caller = caller;
    }

    static void check(boolean valid, Errors error, String message) {
        if (!valid) {
            throw error.exception(message);
        }
    }

    static void checkName(String topic) {
        check(Topics.isValid(topic), Errors.INVALID_TOPIC_EXCEPTION, "use up to 249 letters, digits, '.', '_' and '-'");
    }

    /** For a change of a topic that exists. */
    static void checkAdmin(Principal principal, String topic) {
        check(
                principal.mayAll(Right.ADMIN),
                Errors.TOPIC_AUTHORIZATION_FAILED,
                "changing or deleting a topic takes the admin right");
        check(Topics.isValid(topic), Errors.UNKNOWN_TOPIC_OR_PARTITION, "no topic can have this name");
        check(!topic.equals(TopicTable.WHOLE_LOG), Errors.POLICY_VIOLATION, topic + " is the whole log, and read-only");
    }

    /** {@code change} may throw one of Kafka's exceptions. {@code onOutcome} hears once, with {@link ApiError#NONE} if it was made. */
    void add(Supplier<TopicChange> change, Consumer<ApiError> onOutcome) {
        try {
            changes.add(change.get());
            listeners.add(onOutcome);
        } catch (ApiException e) {
            onOutcome.accept(new ApiError(Errors.forException(e), e.getMessage()));
        }
    }

    /** As a rule, this listener's table has the changes before their outcomes are told. */
    CompletableFuture<Void> submit(boolean checkOnly) {
        return table.admin()
                .change(changes, checkOnly, caller.isAwaited())
                .thenCompose(refused -> table.refreshIfQuick().thenRun(() -> tell(refused)));
    }

    private void tell(List<Refused> refused) {
        List<ApiError> outcomes = new ArrayList<>(Collections.nCopies(changes.size(), ApiError.NONE));
        refused.forEach(one -> outcomes.set(one.change(), new ApiError(errorOf(one), one.message())));
        for (int i = 0; i < outcomes.size(); i++) {
            listeners.get(i).accept(outcomes.get(i));
        }
    }

    private static Errors errorOf(Refused refused) {
        return switch (refused.reason()) {
            case NAME -> Errors.INVALID_TOPIC_EXCEPTION;
            case EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
            case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case PARTITIONS -> Errors.INVALID_PARTITIONS;
            case SETTING -> Errors.INVALID_CONFIG;
            case FULL -> Errors.POLICY_VIOLATION;
        };
    }
}
