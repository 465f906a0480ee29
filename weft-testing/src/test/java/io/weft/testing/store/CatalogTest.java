package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.CatalogMessages.AskCopies;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.CopiesMissing;
import io.weft.core.catalog.CatalogMessages.CopyMade;
import io.weft.core.catalog.CatalogMessages.Inventoried;
import io.weft.core.catalog.CatalogMessages.RegisterSegment;
import io.weft.core.catalog.CatalogMessages.RetireSegments;
import io.weft.core.catalog.CatalogMessages.ShedCopies;
import io.weft.core.catalog.CatalogMessages.Turn;
import io.weft.core.epoch.Proposal;
import io.weft.core.epoch.Propose;
import io.weft.core.epoch.SliceBody;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.root.Refusal;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The catalog's rules, one command at a time, with f = 1. */
class CatalogTest {
    private static final ShardInfo SHARD = new ShardInfo(0, 0, 1024, 1, 0, 1, 1, 0);

    private final LoneCatalog root =
            new LoneCatalog(1, new Settings(Map.of()), MemoryBudget.unlimited().with(MemoryUse.CATALOG, 16 << 10));
    private final Replica one = inventoried(1);
    private final Replica two = inventoried(2);
    private final Replica three = inventoried(3);
    private long tag;

    @Test
    void aRepeatedRegistrationGetsTheSameSegment() {
        RegisterSegment request = new RegisterSegment(one, 7, Kind.BATCHES, 5, List.of(one, two));
        assertThat(root.ask(request)).isEqualTo(root.ask(request));
        assertThat(root.view().unclosedSegments()).hasSize(1);
    }

    @Test
    void aSegmentNeedsFPlusOneLiveIncarnations() {
        assertRefused(new RegisterSegment(one, 1, Kind.BATCHES, 0, List.of(one, one)), Failure.Code.INVALID);
        root.join(2);
        assertRefused(new RegisterSegment(one, 2, Kind.BATCHES, 0, List.of(one, two)), Failure.Code.FENCED);
    }

    @Test
    void aBatchSegmentTakesReferencesUntilEveryShardHasConfirmed() {
        long segment = open(Kind.BATCHES);
        long before = root.view().version();
        root.ask(new RetireSegments(new long[] {segment}));
        root.confirm(before);
        assertThat(root.order(new RecordRef(segment, 100, 50))).isTrue();

        root.confirm(root.view().version());
        assertThat(root.order(new RecordRef(segment, 150, 50))).isFalse();
        assertThat(root.catalog().checkSlice(SHARD, slice(segment))).isNotNull();
        assertThat(root.ask(new AskCopies(two, 0)).copies()).containsExactly(new Closed(segment, Kind.BATCHES, 150, 0));
    }

    @Test
    void anInventoryWaitsForTheLastIncarnationsSegments() {
        long segment = open(Kind.BATCHES);
        root.order(new RecordRef(segment, 0, 50));
        Replica restarted = root.join(2);
        assertRefused(new AskCopies(restarted, 0), Failure.Code.NOT_FOUND);

        root.confirm(root.view().version());
        assertThat(root.ask(new AskCopies(restarted, 0)).copies()).hasSize(1);
        assertThat(root.catalog().underReplicatedSegments()).isEqualTo(1);
        root.ask(new Inventoried(new Turn(restarted, 1), Setting.UNLIMITED));
        assertThat(root.catalog().underReplicatedSegments()).isZero();
    }

    @Test
    void aDelayedClaimCannotListACopyThatWasDeleted() {
        long segment = closed(50);
        CopyMade delayed = new CopyMade(new Turn(three, 2), segment);
        assertThat(shed(three, 3, segment)).containsExactly(segment);

        root.declareDead(2);
        assertRefused(delayed, Failure.Code.FENCED);
        assertThat(root.catalog().underReplicatedSegments()).isEqualTo(1);
    }

    @Test
    void aCopyMayGoOnlyWhenFPlusOneOthersCount() {
        long segment = closed(50);
        assertThat(shed(two, 2, segment)).isEmpty();
        root.ask(new CopiesMissing(new Turn(two, 3), new long[] {segment}));
        assertThat(shed(two, 4, segment)).isEmpty();

        root.ask(new CopyMade(new Turn(three, 2), segment));
        assertThat(shed(two, 5, segment)).containsExactly(segment);
        assertThat(shed(two, 6, open(Kind.BATCHES))).isEmpty();
        assertThat(shed(two, 7, root.view().nextSegment() + 8)).isEmpty();
    }

    @Test
    void theLogStopsWhileASegmentHasNoCopyUntilItIsTrimmed() {
        long lost = closed(50);
        long segment = open(Kind.BATCHES);
        root.ask(new CopiesMissing(new Turn(one, 2), new long[] {lost}));
        assertThat(root.catalog().checkSlice(SHARD, slice(segment))).isNull();
        root.ask(new CopiesMissing(new Turn(two, 2), new long[] {lost}));
        assertThat(root.catalog().checkSlice(SHARD, slice(segment)).message())
                .contains("lost all their copies")
                .doesNotContain("admin recover");

        root.trim(root.end());
        assertThat(root.catalog().checkSlice(SHARD, slice(segment))).isNull();
        assertRefused(new Locate(lost, true), Failure.Code.TRIMMED);
    }

    @Test
    void aTrimKeepsTheSegmentThatHoldsItsPositionAndNeverGoesBack() {
        long first = closed(50);
        long second = closed(50);
        assertThat(root.trim(1)).isEqualTo(1);
        assertThat(root.trim(0)).isEqualTo(1);

        assertRefused(new Locate(first, true), Failure.Code.TRIMMED);
        assertThat(root.ask(new Locate(second, true)).addresses()).containsExactly("n1:1", "n2:1");
    }

    @Test
    void aSystemSegmentIsReleasedByItsHighestMark() {
        long segment = open(Kind.CHECKPOINTS);
        root.catalog().reference(new RecordRef(segment, 0, 50), 9);
        root.catalog().reference(new RecordRef(segment, 50, 50), 4);
        root.ask(new RetireSegments(new long[] {segment}));
        root.catalog().releaseBelow(Kind.CHECKPOINTS, 9);
        root.catalog().releaseBelow(Kind.EPOCHS, 100);
        assertThat(root.catalog().segmentsOn(1)).isEqualTo(1);

        root.catalog().releaseBelow(Kind.CHECKPOINTS, 10);
        assertThat(root.catalog().segmentsOn(1)).isZero();
    }

    @Test
    void aLargeCatalogIsPagedTrimmedAndSaved() {
        List<Long> segments = new ArrayList<>();
        for (int i = 0; i < 20_000; i++) {
            segments.add(closed(1000));
        }
        assertThat(root.trim(9000)).isEqualTo(2048);
        root.putInForce(Map.of("retention.bytes", "10MB"));
        for (int step = 0; step < 6; step++) {
            root.trimWhatIsDue();
        }
        ByteBuf snapshot = root.reload();
        assertThat(root.reload()).isEqualTo(snapshot);
        assertThat(snapshot.readableBytes()).isLessThan(26 * 10_000);

        List<Long> listed = new ArrayList<>();
        for (List<Closed> page = copiesAfter(0); !page.isEmpty(); page = copiesAfter(listed.get(listed.size() - 1))) {
            page.forEach(copy -> listed.add(copy.id()));
        }
        assertThat(listed).isEqualTo(segments.subList(10_000, 20_000));
        assertThat(root.view().start()).isEqualTo(10_000);
    }

    @Test
    void aSnapshotEncodesOnlyThePagesThatHaveChanged() {
        List<Long> segments = new ArrayList<>();
        for (int i = 0; i < 2_000; i++) {
            segments.add(closed(100));
        }
        List<byte[]> before = root.catalog().blocks();
        root.trim(1);
        segments.add(closed(100));
        List<byte[]> after = new ArrayList<>(root.catalog().blocks());

        assertThat(after).hasSize(9);
        after.removeAll(before);
        assertThat(after).as("the count, and the first and last pages").hasSize(3);
        root.reload();
        assertThat(copiesAfter(0).get(0).id()).isEqualTo(segments.get(1));
        assertThat(copiesAfter(segments.get(1_999))).extracting(Closed::id).containsExactly(segments.get(2_000));
    }

    /** Each round leaves a segment that no trim takes, in a page of its own. */
    @Test
    void aTrimGivesAFullCatalogRoomThoughItsPagesAreNearlyEmpty() {
        for (int round = 0; round < 5; round++) {
            long kept = open(Kind.EPOCHS);
            root.catalog().reference(new RecordRef(kept, 0, 50), 1);
            root.ask(new RetireSegments(new long[] {kept}));
            for (int i = 0; i < 256; i++) {
                closed(50);
            }
            assertThat(root.catalog().waitingFor()).contains("memory for more segments");

            root.trim(root.end());
            assertThat(root.catalog().waitingFor()).isEmpty();
        }
    }

    @Test
    void segmentsThatOutliveAllTheirNeighboursTakeLittleRoom() {
        for (int round = 0; round < 20; round++) {
            long kept = open(Kind.EPOCHS);
            root.catalog().reference(new RecordRef(kept, 0, 50), 1);
            root.ask(new RetireSegments(new long[] {kept}));
            for (int i = 0; i < 256; i++) {
                closed(50);
            }
            root.trim(root.end());
        }
        assertThat(root.catalog().waitingFor()).isEmpty();
        root.reload();
        assertThat(copiesAfter(0)).hasSize(20).allMatch(segment -> segment.kind() == Kind.EPOCHS);
    }

    private List<Closed> copiesAfter(long segment) {
        return root.ask(new AskCopies(one, segment)).copies();
    }

    private Replica inventoried(int node) {
        Replica replica = root.join(node);
        root.ask(new Inventoried(new Turn(replica, 1), Setting.UNLIMITED));
        return replica;
    }

    private long open(Kind kind) {
        return root.ask(new RegisterSegment(one, ++tag, kind, (int) tag, List.of(one, two)))
                .id();
    }

    private long closed(int length) {
        long segment = open(Kind.BATCHES);
        root.order(new RecordRef(segment, 0, length));
        root.ask(new RetireSegments(new long[] {segment}));
        root.confirm(root.view().version());
        return segment;
    }

    private long[] shed(Replica node, long turn, long segment) {
        return root.ask(new ShedCopies(new Turn(node, turn), new long[] {segment}))
                .segments();
    }

    private static Proposal slice(long segment) {
        ByteBuf bytes = Unpooled.buffer();
        new Propose(0, 1, 0, 1, new SliceBody.Inline(Unpooled.EMPTY_BUFFER), 0, new long[] {segment}, new int[] {50})
                .write(bytes);
        return new Proposal().read(bytes);
    }

    private void assertRefused(Request<?> request, Failure.Code code) {
        assertThatThrownBy(() -> root.ask(request))
                .isInstanceOfSatisfying(
                        Refusal.class,
                        refusal -> assertThat(refusal.failure().code()).isEqualTo(code));
    }
}
