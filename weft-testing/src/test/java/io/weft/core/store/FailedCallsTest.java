package io.weft.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.sim.SimDisk.Operation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rename or a deletion that fails may have taken effect, or not. */
class FailedCallsTest {
    private final LoneStore lone = new LoneStore(1, "256KiB");

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, false", "1, true"})
    void aCopyOutlivesAFailedRenameOfItsFile(int renamesBefore, boolean takesEffect) {
        lone.start();
        lone.append(20, 9000, 1);
        lone.idle(2000);
        if (takesEffect) {
            lone.disk.completeFailedCalls();
        }
        int[] names = {0};
        lone.disk.failWhere((operation, path) ->
                operation == Operation.RENAME && !path.endsWith(".extent") && names[0]++ == 2 * renamesBefore);

        lone.seal(1);
        lone.idle(7000);

        assertThat(names[0]).isGreaterThan(2 * renamesBefore);
        lone.assertConfirmedBytesAreThere();
        lone.restart();
        lone.assertConfirmedBytesAreThere();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatWasDeletedWhileTheDiskFailedIsFreedOnceItWorks(boolean takesEffect) {
        lone.start();
        lone.append(40, 100_000, 1);
        lone.seal(1);
        lone.idle(2000);
        importCopy(2);
        if (takesEffect) {
            lone.disk.completeFailedCalls();
        }
        lone.disk.failWhere((operation, path) -> true);
        lone.delete(1, 2);
        lone.idle(10_000);

        lone.disk.failWhere((operation, path) -> false);
        lone.idle(10_000);

        assertThat(lone.disk.usedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletionThatIsTriedAgainSparesANewFileOfThatName(boolean renameSeemsToFail) {
        lone.start();
        importCopy(1);
        lone.disk.failWhere((operation, path) ->
                operation == Operation.DELETE || (renameSeemsToFail && operation == Operation.RENAME));
        lone.delete(1);
        lone.disk.completeFailedCalls();
        importCopy(1);

        lone.disk.failWhere((operation, path) -> false);
        lone.idle(10_000);

        lone.assertConfirmedBytesAreThere();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void extentsThatAStartCouldNotReadJoinTheOthersLater(int first) {
        lone.start();
        lone.append(40, 100_000, 1, 2);
        lone.append(200, 100, 1, 2, 3);
        List<String> extents = lone.disk.paths().stream()
                .filter(path -> path.endsWith(".extent"))
                .toList();
        lone.disk.failWhere((operation, path) -> operation == Operation.READ && extents.indexOf(path) % 3 == first);
        lone.restart();
        lone.idle(5000);

        lone.disk.failWhere((operation, path) -> false);
        lone.idle(5000);

        lone.assertConfirmedBytesAreThere();
        lone.seal(1, 2, 3);
        lone.delete(1);
        lone.append(40, 100_000, 4);
        lone.idle(10_000);
        lone.restart();
        lone.assertConfirmedBytesAreThere();
    }

    private void importCopy(long segment) {
        lone.run(() -> {
            SegmentStore.Import copy = lone.store.beginImport(segment, SegmentStore.Use.REPAIR);
            copy.write(0, LoneStore.bytesOf(segment, 0, 9000));
            copy.finish(9000);
        });
        lone.confirmed.put(segment, 9000);
    }
}
