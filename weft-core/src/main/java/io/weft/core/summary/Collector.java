package io.weft.core.summary;

import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.summary.TallyMessages.AddSummary;
import io.weft.core.summary.TallyMessages.AskTally;
import io.weft.core.summary.TallyMessages.FillSummary;
import io.weft.core.summary.TallyMessages.NamedTrack;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Keeps the summaries up to date while this node leads. Each round commits the brokers' tallies of the positions since the
 * last. What they could not tell is read from the log, newest first, for a quarter of the time at most. What a trim
 * waits for is read before that, oldest first and without a pause.
 *
 * <p>It runs on the root's loop, and has the summary's loop do the work.
 */
final class Collector {
    private static final long PERIOD_NS = 250_000_000;

    /** A round asks every broker, so a larger cluster has fewer. */
    private static final long PERIOD_FOR_MEMBER_NS = 2_000_000;

    /** One command has at most this many, so that epochs are not held up. A range with more is read in smaller steps. */
    static final int MAX_TRACKS = 1 << 15;

    private final Leadership leadership;
    private final RootState root;
    private final SummaryTable summaries;
    private final SummaryReader.Runner runner;
    private final StepSize step = new StepSize();

    /** The log's end a period ago. Brokers have heard of these positions. */
    private long settledEnd;

    private boolean collecting;
    private boolean filling;

    Collector(Leadership leadership, RootState root, SummaryTable summaries, SummaryReader.Runner runner) {
        this.leadership = leadership;
        this.root = root;
        this.summaries = summaries;
        this.runner = runner;
    }

    void start() {
        if (!leadership.isActive()) {
            return;
        }
        if (root.view().upgraded()) {
            collect();
            fill();
        }
        settledEnd = root.end();
        leadership
                .loop()
                .schedule(
                        PERIOD_NS + PERIOD_FOR_MEMBER_NS * root.view().members().size(), this::start);
    }

    private void collect() {
        long from = summaries.covered();
        long to = settledEnd;
        long partitioning = summaries.partitioning();
        if (collecting || from >= to) {
            return;
        }
        collecting = true;
        AskTally request = new AskTally(from, to, summaries.partitioned(), true);
        runner.execute(reader -> reader.poll(
                request,
                tally -> onRootLoop(
                        tally,
                        tracks -> leadership.submit(
                                new AddSummary(from, to, partitioning, tracks.isPresent(), tracks.orElse(List.of())),
                                done -> collecting = false,
                                failure -> collecting = false))));
    }

    private void fill() {
        ReadingOrder.Range lacking =
                filling || !leadership.isActive() ? null : summaries.reading().next(summaries.hasKafkaTopics());
        if (lacking == null) {
            return;
        }
        filling = true;
        long near = lacking.near();
        long cut = lacking.after(step.positions());
        // A message adds to two tracks at most, so the smallest step always fits into a command.
        long limit = lacking.after(step.positions() < MAX_TRACKS / 2 ? MAX_TRACKS / 2 : 2 * step.positions());
        long timeoutNs = StepSize.mayBeGivenUp(Math.abs(cut - near)) ? StepSize.LONGEST_NS : RangeScan.PATIENT;
        runner.execute(reader -> reader.cutBetweenBatches(
                cut,
                limit,
                far -> leadership.loop().execute(() -> fill(Math.min(near, far), Math.max(near, far), timeoutNs))));
    }

    private void fill(long from, long to, long timeoutNs) {
        long partitioning = summaries.partitioning();
        long beganNs = leadership.loop().nowNs();
        Consumer<Optional<List<NamedTrack>>> onRead = tracks -> {
            long tookNs = leadership.loop().nowNs() - beganNs;
            step.onStep(to - from, tracks.isPresent(), tookNs);
            if (tracks.isPresent()) {
                leadership.submit(
                        new FillSummary(from, to, partitioning, tracks.get()),
                        done -> rest(summaries.reading().isHurried() ? 0 : 3 * tookNs),
                        failure -> rest(PERIOD_NS));
            } else {
                rest(PERIOD_NS);
            }
        };
        Tally tally = new Tally(to - from, summaries.partitioned(), true);
        runner.execute(reader -> reader.scan(
                from,
                to,
                timeoutNs,
                (position, topic, slot, number, latestMs) -> tally.add(position, topic, number, latestMs),
                whole -> onRootLoop(Optional.of(tally).filter(any -> whole), onRead)));
    }

    private void rest(long restNs) {
        leadership.loop().schedule(restNs, () -> {
            filling = false;
            fill();
        });
    }

    private void onRootLoop(Optional<Tally> tally, Consumer<Optional<List<NamedTrack>>> onTracks) {
        Optional<List<NamedTrack>> tracks = tally.map(Tally::tracks).filter(all -> all.size() <= MAX_TRACKS);
        leadership.loop().execute(() -> onTracks.accept(tracks));
    }
}
