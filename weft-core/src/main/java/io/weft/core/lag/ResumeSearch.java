package io.weft.core.lag;

import io.weft.core.access.ReadableTopics;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.lag.LagMessages.AskResume;
import io.weft.protocol.lag.LagMessages.Resume;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers one {@link AskResume}. Topics that are too many to count at once are counted in turn. */
record ResumeSearch(LagSources sources, AskResume request, Consumer<Failure> onFailure) {
    void run(ReadableTopics.@Nullable Found readable, Consumer<Resume> onFound) {
        run(request.topics(), readable, onFound);
    }

    private void run(List<String> named, ReadableTopics.@Nullable Found readable, Consumer<Resume> onFound) {
        List<String> topics = named.isEmpty() ? unnamed(readable) : named;
        if (!count(named, readable, topics.size() > 1, onFound)) {
            int half = topics.size() / 2;
            runPart(
                    topics.subList(0, half),
                    first -> runPart(
                            topics.subList(half, topics.size()),
                            second -> onFound.accept(new Resume(
                                    Math.min(first.start(), second.start()),
                                    first.lost() || second.lost(),
                                    first.certain() || second.certain()))));
        }
    }

    private void runPart(List<String> topics, Consumer<Resume> onFound) {
        run(request.topics().isEmpty() ? List.of() : topics, new ReadableTopics.Found(true, topics), onFound);
    }

    /** Returns whether it has begun to. */
    private boolean count(
            List<String> named,
            ReadableTopics.@Nullable Found readable,
            boolean onlyIfFitting,
            Consumer<Resume> onFound) {
        BacklogCounter counter = new BacklogCounter(sources, 0);
        // Hidden messages are still in the log, so the reader finds out by meeting one.
        List<Bookmark> marks = counter.mark(named, readable, request.positions(), null);
        Supplier<Resume> resume = counter.askIfLost(
                marks, new PassedFloors(request.passed()), request.until() == 0 ? Long.MAX_VALUE : request.until());
        if (onlyIfFitting && counter.isOverfull()) {
            return false;
        }
        counter.count(() -> onFound.accept(resume.get()), onFailure);
        return true;
    }

    private List<String> unnamed(ReadableTopics.@Nullable Found readable) {
        return readable != null && readable.known()
                ? readable.topics()
                : sources.topics().all().stream().map(Topic::name).toList();
    }
}
