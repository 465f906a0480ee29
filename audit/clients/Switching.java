import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.WeftException;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * Makes one group after another drop the topic "trucks" and take it back. The record is that of a
 * reader of this topic, which may skip only where a reset told it to.
 */
final class Switching {
  private final Recorder recorder;
  private final Random random;

  Switching(Recorder recorder, Random random) {
    this.recorder = recorder;
    this.random = random;
  }

  void run() throws Exception {
    try (History history = recorder.history("switch", "{'kind':'reader','topics':['trucks']}")) {
      for (int round = 0; !recorder.stopping; round++) {
        Thread.sleep(random.nextInt(1000));
        try {
          dropAndTakeBack(history, "switch-" + recorder.base + "-" + round);
        } catch (WeftException e) {
          history.error("switch", e); // A fault has ended this round.
        }
      }
    }
  }

  private void dropAndTakeBack(History history, String group) throws InterruptedException {
    long from = recorder.weft.log().bounds().end();
    history.event("seek", from);
    record(history, readOnce(member(group, "orders", "trucks").from(from)));
    Thread.sleep(200);
    readOnce(member(group, "orders"));
    try {
      record(history, readOnce(member(group, "orders", "trucks")));
      return;
    } catch (WeftException e) {
      history.error("take-back", e);
    }
    recorder.weft.groups().reset(group, from);
    history.event("seek", from);
    try {
      record(history, readOnce(member(group, "orders", "trucks")));
    } catch (WeftException e) {
      history.error("after-reset", e);
    }
  }

  private ReaderBuilder member(String group, String... topics) {
    return recorder.weft.reader().group(group).topics(topics);
  }

  /** Joins, commits the first poll that has messages, and leaves. */
  private List<Message> readOnce(ReaderBuilder member) {
    try (Reader reader = member.open()) {
      List<Message> messages = List.of();
      while (messages.isEmpty() && !recorder.stopping) {
        messages = reader.poll(Duration.ofMillis(200));
      }
      reader.commit();
      return messages;
    }
  }

  private static void record(History history, List<Message> messages) {
    if (!messages.isEmpty()) {
      history.messages(messages.stream().filter(m -> m.topic().equals("trucks")).toList());
      history.event("at", messages.get(messages.size() - 1).position() + 1);
    }
  }
}
