package io.weft.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PublishersTest {
    private record Outcome(long sequence, int messages, long position) {}

    private static final class Model {
        final List<Outcome> outcomes = new ArrayList<>();
        long id;
        long next;
    }

    /** Rings grow, wrap, move, shrink and go through checkpoints, and positions are resolved late. Lists do none of it. */
    @Property(tries = 100)
    void keepsWhatPlainListsKeep(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Publishers table = new Publishers(4, 7);
        Grants grants = new Grants();
        List<Model> models = new ArrayList<>();
        Set<Long> used = new HashSet<>();
        for (int step = 0; step < 3000; step++) {
            int draw = random.nextInt(100);
            if (models.isEmpty() || draw < 3) {
                Model opened = new Model();
                opened.id = table.newId(5, -1, 0);
                assertThat(used.add(opened.id)).isTrue();
                table.open(opened.id, 0, 0);
                models.add(opened);
            }
            Model model = models.get(random.nextInt(1 + random.nextInt(models.size())));
            int row = table.find(model.id);
            if (draw < 85) {
                int messages = 1 + random.nextInt(9);
                long position = 3 * grants.endOffset();
                table.append(row, messages, Grants.provisional(grants.endOffset()));
                grants.add(position, messages);
                model.outcomes.add(new Outcome(model.next, messages, position));
                model.next += messages;
            } else if (draw < 95) {
                long mark = random.nextLong(model.next + 5);
                table.confirm(row, mark);
                model.outcomes.removeIf(outcome -> outcome.sequence + outcome.messages <= mark);
            } else if (draw < 97) {
                table.remove(row);
                models.remove(model);
                assertThat(table.find(model.id)).isNegative();
            } else if (draw < 99) {
                table.tidy(5, grants);
                grants.forgetBefore(grants.endOffset());
            } else {
                ByteBuf saved = Unpooled.buffer();
                table.save(5, saved);
                table = new Publishers(4, 7);
                table.load(5, saved);
            }
        }
        assertThat(table.size(5)).isEqualTo(models.size());
        assertThat(table.outcomes(5))
                .isEqualTo(models.stream().mapToInt(m -> m.outcomes.size()).sum());
        for (Model model : models) {
            int row = table.find(model.id);
            assertThat(table.next(row)).isEqualTo(model.next);
            for (Outcome outcome : model.outcomes) {
                int index = table.indexOf(row, outcome.sequence);
                assertThat(table.messages(row, index)).isEqualTo(outcome.messages);
                assertThat(grants.resolve(table.position(row, index))).isEqualTo(outcome.position);
            }
        }
    }
}
