package io.weft.core.group;

import io.weft.client.KafkaGroups;
import io.weft.core.shard.ShardState;
import io.weft.protocol.group.GroupMessages.Change;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.DeleteGroup;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.GroupMessages.Progress;
import io.weft.protocol.group.GroupMessages.ResetGroup;
import io.weft.protocol.group.TakenBack;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Takes the groups that transactions commit for back to the last commits that the log still has. A later commit may be of a transaction
 * whose messages are forgotten, and its input would never be processed again.
 *
 * <p>Where the log has no commit, a group stays if it cannot have moved since the log's start. Otherwise it goes back to its first kept message.
 */
final class KeptCommits implements ShardState.Rewind {
    private final GroupTable table;
    private final ShardState.Beginnings beginnings;
    private final Map<String, Commits> byGroup = new TreeMap<>();
    private final PendingOffsets held = new PendingOffsets();

    /** The table had at least this revision in the log that is kept. */
    private long keptRevision;

    private record Commits(long[] positions, Map<String, Offset> offsets) {}

    KeptCommits(GroupTable table, ShardState.Beginnings beginnings) {
        this.table = table;
        this.beginnings = beginnings;
        table.names().stream()
                .filter(name -> table.existingOrNew(name).hasTransacted)
                .forEach(this::begin);
    }

    @Override
    public boolean isNeeded() {
        return !byGroup.isEmpty();
    }

    @Override
    public void onRecord(byte[] record) {
        PendingCommits.Step step = PendingCommits.decode(record);
        if (step == null) {
            onChange(GroupTable.decode(record));
        } else if (byGroup.containsKey(step.group())) {
            held.apply(step, offsets -> onOffsets(step.group(), offsets));
        }
    }

    @Override
    public void finish() {
        byGroup.forEach((name, kept) -> table.changeForRecovery(
                name, group -> group.goBack(kept.positions, (offset, storedAt) -> lastKept(kept, offset, storedAt))));
    }

    private void begin(String name) {
        Group group = table.existingOrNew(name);
        long first = beginnings.firstPosition(group.topics());
        long[] positions = Arrays.stream(group.state().positions())
                .map(position -> position > beginnings.recordedFrom() ? first : position)
                .toArray();
        byGroup.put(name, new Commits(positions, new HashMap<>()));
    }

    private Offset lastKept(Commits kept, Offset offset, long storedAt) {
        Offset recorded = kept.offsets.get(offset.name());
        return recorded != null ? recorded : storedAt <= keptRevision ? offset : atFirstKept(offset);
    }

    private Offset atFirstKept(Offset offset) {
        String name = offset.name();
        String topic = KafkaGroups.topicOf(name).orElse(null);
        if (topic == null) {
            return new Offset(name, beginnings.firstPosition(List.of()), offset.note());
        }
        long position = beginnings.firstPosition(topic, Integer.parseInt(name.substring(topic.length() + 1)));
        return new Offset(
                name, beginnings.firstOffset(topic), new TakenBack(position, offset.offset(), offset.note()).toNote());
    }

    private void onChange(Change change) {
        if (change instanceof CommitOffsets commit) {
            keptRevision = Math.max(keptRevision, commit.revision());
            held.onCommit(commit);
            onOffsets(commit.group(), commit.offsets());
        }
        Commits kept = byGroup.get(change.group());
        if (kept == null) {
            return;
        }
        if (change instanceof CommitSlots commit) {
            Progress.copy(commit.progress(), kept.positions);
        } else if (change instanceof CommitPassing passing) {
            Progress.copy(passing.commit().progress(), kept.positions);
        } else if (change instanceof ResetGroup reset) {
            Arrays.fill(kept.positions, reset.position());
        } else if (change instanceof DeleteGroup) {
            Arrays.fill(
                    kept.positions,
                    beginnings.firstPosition(table.existingOrNew(change.group()).topics()));
            kept.offsets.clear();
        }
    }

    private void onOffsets(String group, List<Offset> offsets) {
        Commits kept = byGroup.get(group);
        if (kept != null) {
            offsets.forEach(offset ->
                    kept.offsets.compute(offset.name(), (name, earlier) -> offset.offset() < 0 ? null : offset));
        }
    }
}
