package io.weft.core.legacy;

import io.weft.core.catalog.LegacyRetention.Wait;
import io.weft.core.catalog.Retention;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.legacy.TallyMessages.TrimAtEdges;
import io.weft.core.legacy.TallyMessages.TrimIfKnown;
import io.weft.core.root.Leadership;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.AdminMessages.Trim;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.wire.Done;

/** The commands by which leaders of earlier releases trim. Each also writes down what Kafka's partitions lose. */
record LegacyTrims(RootState root, SummaryTable summaries, Retention retention, Setting<Integer> kafkaPartitions) {
    void register(Requests requests) {
        requests.command(Trim.class, command -> retention.legacy().trim(command.position(), true));
        requests.command(RetentionLag.Declare.class, command -> {
            root.change(ViewChange.FactSet.of(command.lag()));
            return new Done();
        });
        requests.command(TrimAtEdges.class, this::trim);
        requests.command(TrimIfKnown.class, this::trimIfKnown);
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

    /** A leader of release 0.3 may have left its brokers slowed down. */
    void lead(Leadership leadership) {
        RetentionLag lag = root.view().fact(RetentionLag.class);
        if (lag != null && !lag.equals(RetentionLag.NONE)) {
            leadership.submit(new RetentionLag.Declare(RetentionLag.NONE));
        }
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
        Trimmed trimmed = retention.legacy().trim(position, command.byAdmin());
        if (root.view().start() == position) {
            outcome.store();
        }
        return trimmed;
    }

    private Trimmed trim(TrimAtEdges command) {
        long before = root.view().start();
        Trimmed trimmed = retention.legacy().trim(command.position(), command.byAdmin());
        long after = root.view().start();
        if (after > before && root.view().hasFormat(3)) {
            summaries.losses(true, before, after).outcome(command.edges()).store();
        } else if (after > before) {
            command.edges().forEach(named -> summaries.find(named.topic()).setEdge(named.edge()));
        }
        return trimmed;
    }
}
