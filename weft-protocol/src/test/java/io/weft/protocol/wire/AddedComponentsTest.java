package io.weft.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AddedComponentsTest {
    record Before(int id) {}

    record After(
            int id,
            @Added long since,
            @Added List<String> names,
            @Added @Nullable Before other) {}

    @Sized
    record OldItem(String name) {}

    @Sized
    record NewItem(String name, @Added int count) {}

    record OldList(List<OldItem> items, int last) {}

    record NewList(List<NewItem> items, int last) {}

    record NestsWithoutLength(List<After> items) {}

    record AddsInTheMiddle(@Added int added, int old) {}

    @Test
    void aWholeMessageIsReadByEitherRelease() {
        After after = new After(7, 8, List.of("a"), new Before(9));

        assertThat(read(after, After.class)).isEqualTo(after);
        assertThat(read(after, Before.class)).isEqualTo(new Before(7));
        assertThat(read(new Before(7), After.class)).isEqualTo(new After(7, 0, List.of(), null));
    }

    @Test
    void aSizedRecordIsReadByEitherReleaseWhereverItIsNested() {
        OldList before = new OldList(List.of(new OldItem("a"), new OldItem("b")), 3);
        NewList after = new NewList(List.of(new NewItem("a", 1), new NewItem("b", 2)), 3);

        assertThat(read(after, NewList.class)).isEqualTo(after);
        assertThat(read(after, OldList.class)).isEqualTo(before);
        assertThat(read(before, NewList.class).items()).containsExactly(new NewItem("a", 0), new NewItem("b", 0));
    }

    @Test
    void aComponentThatIsCutShortIsMalformed() {
        byte[] bytes = Wire.toBytes(After.class, new After(7, 8, List.of(), null));

        assertThatThrownBy(() -> Wire.fromBytes(Arrays.copyOf(bytes, 6), After.class))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void aDeclarationThatCouldBeMisreadIsRefused() {
        assertThatThrownBy(() -> read(new NestsWithoutLength(List.of()), Before.class))
                .hasMessageContaining("cannot be nested");
        assertThatThrownBy(() -> read(new AddsInTheMiddle(1, 2), Before.class)).hasMessageContaining("must come last");
    }

    private static <T> T read(Record written, Class<T> as) {
        return Wire.fromBytes(Wire.toBytes(written.getClass(), written), as);
    }
}
