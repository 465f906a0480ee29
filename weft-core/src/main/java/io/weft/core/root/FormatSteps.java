package io.weft.core.root;

import io.weft.core.root.Members.RaiseAtStart;
import io.weft.core.root.Members.RaiseFormat;
import io.weft.core.root.Members.RaiseUnserved;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.wire.Done;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Applies the commands that take a cluster to format 3 or a later one.
 *
 * @param incarnations those of the members
 * @param endAll ends them all
 */
record FormatSteps(RootMachine machine, Supplier<List<Long>> incarnations, Runnable endAll) {
    void register(Requests requests) {
        requests.command(RaiseFormat.class, this::raiseFormat);
        requests.command(RaiseAtStart.class, command -> raiseIfBefore(3, command.format()));
        requests.command(RaiseUnserved.class, command -> raiseIfBefore(5, command.format()));
    }

    private Done raiseFormat(RaiseFormat command) {
        if (machine.view().format() == command.format() - 1
                && incarnations.get().equals(command.incarnations())) {
            if (command.format() == 3 && machine.end() > 0) {
                machine.change(ViewChange.FactSet.of(new Upgrade.Ended(machine.wallMs())));
            }
            raiseTo(command.format());
        }
        return new Done();
    }

    /** @param served the oldest format that was served when the command was released */
    private Done raiseIfBefore(int served, int format) {
        if (!machine.view().hasFormat(served)) {
            IntStream.rangeClosed(Math.max(3, machine.view().format() + 1), format)
                    .forEach(this::raiseTo);
            endAll.run();
        }
        return new Done();
    }

    private void raiseTo(int format) {
        machine.change(ViewChange.FactSet.of(new Upgrade.Finished(format)));
        machine.parts().forEach(part -> part.onFormatRaised(format));
    }
}
