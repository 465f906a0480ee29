package io.weft.core.summary;

import io.weft.core.catalog.Retention;
import io.weft.core.catalog.Retention.Wait;
import io.weft.core.cluster.SettingsInForce;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.summary.TallyMessages.AskDoubts;
import io.weft.core.summary.TallyMessages.AskNextTrim;
import io.weft.core.summary.TallyMessages.CheckSummarized;
import io.weft.core.summary.TallyMessages.NextTrim;
import io.weft.core.summary.TallyMessages.Summarized;
import io.weft.core.summary.TallyMessages.TrimAtEdges;
import io.weft.core.summary.TallyMessages.TrimIfKnown;
import io.weft.protocol.admin.AdminMessages.Trim;
import io.weft.protocol.admin.AdminMessages.Trimmed;

/** The root's side of a trim: it moves the log's start, and in the same command writes down what each partition loses. */
record Trims(RootState root, SummaryTable summaries, Retention retention, Setting<Integer> kafkaPartitions) {
    void register(Requests requests) {
        requests.command(TrimAtEdges.class, this::trim);
        requests.command(TrimIfKnown.class, this::trimIfKnown);
        requests.query(AskNextTrim.class, query -> next(query.position()));
        requests.query(CheckSummarized.class, this::checkSummarized);
        requests.query(AskDoubts.class, query -> lossesUpTo(query.position()).doubts());
    }

    /** Kafka's consumers must be told of a loss at any cost. Without them only the topics' totals are at stake. */
    Wait patience() {
        if (!root.view().hasFormat(3)) {
            return summaries.hasKafkaTopics() ? Wait.BRIEFLY : Wait.NEVER;
        }
        return summaries.hasKafkaTopics() || defaultPartitions() > 0 ? Wait.UNTIL_KNOWN : Wait.BRIEFLY;
    }

    /** The cluster has that setting once it has had a Kafka listener. Until then, and before format 3, this is 0. */
    int defaultPartitions() {
        Settings inForce = SettingsInForce.of(root.view());
        return root.view().hasFormat(3) && inForce.has(kafkaPartitions) ? inForce.get(kafkaPartitions) : 0;
    }

    /** On the leader. The holes in its way are read before all others. */
    NextTrim next(long wanted) {
        if (!movesStart(wanted)) {
            return new NextTrim(wanted, true, false);
        }
        long position = retention.reach(wanted);
        summaries.reading().hurryBelow(position);
        return new NextTrim(position, position <= summaries.summarizedEnd(), retention.hasLostSegments());
    }

    /** For nodes that have yet to see format 3. */
    private Summarized checkSummarized(CheckSummarized query) {
        return new Summarized(!summaries.hasKafkaTopics()
                || !movesStart(query.position())
                || summaries.isWholeBelow(query.position()));
    }

    private boolean movesStart(long position) {
        return root.view().start() < position && position <= root.end();
    }

    private TrimLosses lossesUpTo(long position) {
        return summaries.losses(movesStart(position), root.view().start(), position);
    }

    private Trimmed trimIfKnown(TrimIfKnown command) {
        long position = command.position();
        TrimLosses.Outcome outcome = lossesUpTo(position).outcome(command.edges());
        if (!outcome.known() || (movesStart(position) && retention.reach(position) < position)) {
            return new Trimmed(root.view().start());
        }
        Trimmed trimmed = moveStart(position, command.byAdmin());
        if (root.view().start() == position) {
            outcome.store();
        }
        return trimmed;
    }

    private Trimmed trim(TrimAtEdges command) {
        long before = root.view().start();
        Trimmed trimmed = moveStart(command.position(), command.byAdmin());
        long after = root.view().start();
        if (after > before && root.view().hasFormat(3)) {
            summaries.losses(true, before, after).outcome(command.edges()).store();
        } else if (after > before) {
            command.edges().forEach(named -> summaries.find(named.topic()).setEdge(named.edge()));
        }
        return trimmed;
    }

    private Trimmed moveStart(long position, boolean byAdmin) {
        return byAdmin ? retention.trim(new Trim(position)) : retention.trimDue(position);
    }
}
