package io.weft.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Spliterator;
import org.junit.jupiter.api.Test;

/** A parallel stream splits the list, and its parts can end in any order. */
class PolledMessagesTest {
    private final PolledMessages messages = new PolledMessages();

    PolledMessagesTest() {
        for (int position = 0; position < 10; position++) {
            messages.gather(new Message(position, "t", null, null, List.of(), 0, 0, 0));
        }
    }

    @Test
    void aSplitListIsGoneThroughOnceEachPartIs() {
        Spliterator<Message> rest = messages.spliterator();
        Spliterator<Message> first = rest.trySplit();

        rest.forEachRemaining(message -> {});
        assertThat(messages.isGoneThrough()).isFalse();

        while (first.tryAdvance(message -> {})) {
            assertThat(messages.isGoneThrough()).isFalse();
        }
        assertThat(messages.isGoneThrough()).isTrue();
    }

    @Test
    void butNotIfTheWorkOnOneFails() {
        Spliterator<Message> rest = messages.spliterator();
        Spliterator<Message> first = rest.trySplit();

        rest.forEachRemaining(message -> {});
        assertThatThrownBy(() -> first.forEachRemaining(message -> {
                    throw new ArithmeticException();
                }))
                .isInstanceOf(ArithmeticException.class);

        assertThat(messages.isGoneThrough()).isFalse();
    }

    @Test
    void countingThemUndoesNoLoop() {
        messages.forEach(message -> {});

        assertThat(messages.stream().count()).isEqualTo(10);
        assertThat(messages.isGoneThrough()).isTrue();
    }
}
