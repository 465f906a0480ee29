import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.client.WeftException;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * A member of the "exclusive" group, or of one that is shared by key. A "steady" one polls and
 * commits. A "fickle" one also leaves and joins again, skips commits, and dawdles past its session
 * before it commits.
 */
class Membership {
  private static final int SESSION_MS = 1500;
  private final Recorder recorder;
  final Random random;

  Membership(Recorder recorder, Random random) {
    this.recorder = recorder;
    this.random = random;
  }

  void run(String mode, String style) throws Exception {
    String group = mode + "-" + recorder.base;
    ReaderBuilder builder =
        recorder
            .weft
            .reader()
            .group(group)
            .topics("orders", "trucks")
            .sessionTimeout(Duration.ofMillis(SESSION_MS));
    if (recorder.base > 0) {
      builder.from(recorder.base);
    }
    boolean byKey = !mode.equals("exclusive");
    if (byKey) {
      builder.sharedByKey();
    }
    String header =
        "{'kind':'member','group':'%s','by_key':%s,'topics':['orders','trucks']}"
            .formatted(mode, byKey);
    boolean finished = false;
    while (!finished) {
      try (History history = recorder.history(mode, header)) {
        history.event("opening");
        try (Reader reader = open(history, builder)) {
          finished = reader != null && consume(history, reader, group, style.equals("fickle"));
        }
      }
      Thread.sleep(random.nextInt(1000));
    }
  }

  Reader open(History history, ReaderBuilder builder) throws InterruptedException {
    return Reading.open(history, builder);
  }

  List<Message> poll(History history, Reader reader) {
    history.event("poll");
    List<Message> messages = reader.poll(Duration.ofMillis(200));
    history.messages(messages);
    return messages;
  }

  void commit(History history, Reader reader) {
    try {
      history.event("commit");
      commitReturned(reader);
      history.event("committed");
    } catch (WeftException e) {
      history.error("commit", e);
    }
  }

  void commitReturned(Reader reader) {
    reader.commit();
  }

  /** Returns true once the group has committed everything, or false to leave it for a while. */
  private boolean consume(History history, Reader reader, String group, boolean fickle)
      throws InterruptedException {
    long leaveNs = System.nanoTime() + random.nextLong(8_000_000_000L);
    while (true) {
      boolean misbehave = fickle && !recorder.finishing();
      try {
        poll(history, reader);
      } catch (TrimmedException e) {
        history.event("trimmed", e.start());
        reader.seek(e.start());
        continue;
      }
      if (misbehave && System.nanoTime() > leaveNs) {
        return false;
      }
      Thread.sleep(misbehave && random.nextInt(60) == 0 ? 2 * SESSION_MS : random.nextInt(40));
      if (misbehave && random.nextInt(4) == 0) {
        continue;
      }
      commit(history, reader);
      if (recorder.finishing() && hasCommittedAll(history, group)) {
        return true;
      }
    }
  }

  private boolean hasCommittedAll(History history, String group) {
    try {
      return recorder.weft.groups().describe(group).position().orElse(-1) >= recorder.end;
    } catch (WeftException e) {
      history.error("describe", e);
      return false;
    }
  }
}
