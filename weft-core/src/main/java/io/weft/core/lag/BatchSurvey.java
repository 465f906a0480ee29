package io.weft.core.lag;

import io.weft.core.context.ShardRequests.ProducerBatches;
import io.weft.core.topicindex.TrimNotes.NoteCounts;
import io.weft.core.topicindex.TrimNotes.Notes;
import io.weft.core.topicindex.TrimNotes.Subject;
import io.weft.protocol.publish.PartitionNames;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The step of a {@link TrimSurvey} that notes the offsets of some batches below {@code to}. */
record BatchSurvey(
        LagSources sources, List<ProducerBatches> batches, long to, Runnable then, Consumer<Failure> onFailure) {
    void start() {
        if (batches.isEmpty()) {
            then.run();
        } else {
            sources.topics().sync(this::count, onFailure);
        }
    }

    private void count() {
        List<Question> questions = new ArrayList<>();
        for (ProducerBatches each : batches) {
            PartitionNames.parse(each.name(), sources.topics().all().stream().map(Topic::name))
                    .ifPresent(partition -> questions.add(new Question(
                            partition.topic(),
                            LongStream.of(each.positions())
                                    .mapToObj(position -> Lookup.atPosition(partition.number(), position))
                                    .toList())));
        }
        sources.index().ask(to, questions, LagSources.TIMEOUT_NS, answers -> note(questions, answers), onFailure);
    }

    private void note(List<Question> questions, List<Answer> answers) {
        List<Place> found = new ArrayList<>();
        for (int i = 0; i < questions.size(); i++) {
            List<Lookup> lookups = questions.get(i).lookups();
            for (int j = 0; j < lookups.size(); j++) {
                Place place = answers.get(i).places().get(j);
                if (place.position() == lookups.get(j).value()) {
                    found.add(place);
                }
            }
        }
        Notes notes = new Notes(
                Subject.BATCHES,
                found.stream().mapToLong(Place::position).toArray(),
                found.stream().mapToLong(Place::offset).toArray());
        sources.cluster().askRoot(new NoteCounts(notes), done -> then.run(), onFailure);
    }
}
