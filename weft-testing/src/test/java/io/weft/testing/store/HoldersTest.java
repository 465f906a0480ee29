package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.catalog.CatalogMessages.CopiesMissing;
import io.weft.core.catalog.CatalogMessages.CopyMade;
import io.weft.core.catalog.CatalogMessages.Inventoried;
import io.weft.core.catalog.CatalogMessages.RegisterSegment;
import io.weft.core.catalog.CatalogMessages.RetireSegments;
import io.weft.core.catalog.CatalogMessages.ShedCopies;
import io.weft.core.catalog.CatalogMessages.Turn;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.view.Member;
import io.weft.core.view.ViewChange;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.segment.RecordRef;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the catalog makes of a segment's holders, one command at a time. With f = 1, nodes 1 and 2 hold one segment. */
class HoldersTest {
    private final LoneCatalog root = new LoneCatalog(1, new Settings(Map.of()));
    private final Replica one = inventoried(1);
    private final Replica two = inventoried(2);
    private final Replica three = inventoried(3);
    private final long segment = closed();

    @Test
    void everyBrokerIsAskedInTimeForASegmentThatHasNoHolder() {
        IntStream.rangeClosed(4, 70).forEach(this::inventoried);
        List.of(one, two).forEach(node -> root.ask(new CopiesMissing(new Turn(node, 2), new long[] {segment})));

        Set<String> asked = new HashSet<>();
        for (int i = 0; i < 10; i++) {
            asked.addAll(root.ask(new Locate(segment, true)).addresses());
        }

        assertThat(asked).hasSize(70);
    }

    @Test
    void copiesThatShareAMachineAreNotEnough() {
        moveToTheFirstMachine(2);

        assertThat(root.catalog().underReplicatedSegments()).isOne();
        assertThat(root.ask(new ShedCopies(new Turn(three, 2), new long[] {segment}))
                        .segments())
                .as("a copy on another machine is kept")
                .isEmpty();
    }

    @Test
    void aSnapshotKeepsWhichCopiesAreLeftOutOfTheLimit() {
        root.putInForce(Map.of("retention.bytes", "1MiB", "retention.bytes.3", "10"));
        root.declareDead(2);
        root.ask(new CopyMade(new Turn(three, 2), segment));

        root.reload();
        root.ask(new Inventoried(new Turn(three, 3), Setting.UNLIMITED));

        assertThat(root.catalog().segmentsOn(3)).isOne();
        assertThat(root.view().start()).isZero();
    }

    private void moveToTheFirstMachine(int node) {
        Member old = root.view().members().get(node);
        root.change(new ViewChange.MemberSet(
                new Member(node, old.incarnation(), old.address(), "", "n1", "", old.roles(), true, false, false)));
    }

    private Replica inventoried(int node) {
        Replica replica = root.join(node);
        root.ask(new Inventoried(new Turn(replica, 1), Setting.UNLIMITED));
        return replica;
    }

    private long closed() {
        long id = root.ask(new RegisterSegment(one, 1, Kind.BATCHES, 0, List.of(one, two)))
                .id();
        root.order(new RecordRef(id, 0, 50));
        root.ask(new RetireSegments(new long[] {id}));
        root.confirm(root.view().version());
        return id;
    }
}
