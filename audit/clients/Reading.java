import io.weft.client.Bounds;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.client.WeftException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Readers without a group. The styles are:
 *
 * <ul>
 *   <li>all, direct, topics, share0, share1: one reader that follows the whole run, through relays,
 *       from the brokers, or with a filter;
 *   <li>some: the same, for up to three of the crowd's topics;
 *   <li>rights: the same, for a user who may read only "orders" and names no topic;
 *   <li>tail: from the brokers with a small buffer. It dawdles, steps back and jumps to the end, so
 *       that bytes which were pushed ahead go unused;
 *   <li>spot: short reads of history and of the very end, with queries for the bounds;
 *   <li>spot-some, spot-topics: the same, with a filter;
 *   <li>final: everything that is left, from the brokers, after the faults;
 *   <li>recovered, restored: the same, in a later history.
 * </ul>
 */
final class Reading {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final List<String> TOPICS = List.of("trucks", "notes");
  private final Recorder recorder;
  private final Random random;

  Reading(Recorder recorder, Random random) {
    this.recorder = recorder;
    this.random = random;
  }

  void run(String style) throws Exception {
    if (style.startsWith("spot")) {
      spotCheck(
          switch (style) {
            case "spot-some" -> someTopics();
            case "spot-topics" -> TOPICS;
            default -> List.of();
          });
      return;
    }
    ReaderBuilder builder = recorder.weft.reader();
    String filter = "";
    switch (style) {
      case "all" -> builder.useRelays(true);
      case "direct", "final", "recovered", "restored" -> builder.useRelays(false);
      case "tail" -> builder.useRelays(false).bufferBytes(2 << 20);
      case "rights" -> filter = ",'topics':['orders']";
      case "topics" -> {
        builder.topics(TOPICS.toArray(String[]::new));
        filter = filterOf(TOPICS);
      }
      case "some" -> {
        List<String> topics = someTopics();
        choosePath(builder.topics(topics.toArray(String[]::new)));
        filter = filterOf(topics);
      }
      case "share0", "share1" -> {
        int share = style.charAt(5) - '0';
        builder.topics("orders", "trucks").keyShare(share, 2);
        filter = ",'topics':['orders','trucks'],'share':" + share;
      }
      default -> throw new IllegalArgumentException("no such reader: " + style);
    }
    String header = "{'kind':'reader','style':'" + style + "'" + filter + "}";
    try (History history = recorder.history(style, header)) {
      Reader reader = null;
      while (reader == null) {
        reader = open(history, recorder.base == 0 ? builder : builder.from(recorder.base));
      }
      history.event(recorder.base == 0 ? "start" : "seek", reader.position());
      while (reader.position() < recorder.end) {
        poll(history, reader);
        if (style.equals("tail") && !recorder.finishing() && random.nextInt(200) == 0) {
          wander(history, reader);
        }
      }
      reader.close();
      history.event("closed");
    }
  }

  private ReaderBuilder choosePath(ReaderBuilder builder) {
    return random.nextInt(3) == 0 ? builder : builder.useRelays(random.nextBoolean());
  }

  private List<String> someTopics() {
    return Stream.generate(() -> Draft.crowdTopic(random)).limit(3).distinct().toList();
  }

  private static String filterOf(List<String> topics) {
    return topics.isEmpty() ? "" : ",'topics':['" + String.join("','", topics) + "']";
  }

  private void wander(History history, Reader reader) throws InterruptedException {
    long position = Math.max(recorder.base, reader.position() - random.nextInt(300));
    if (random.nextBoolean()) {
      Thread.sleep(random.nextInt(2000));
      if (random.nextBoolean()) {
        return;
      }
      try {
        position = recorder.weft.log().bounds().end();
      } catch (WeftException e) {
        history.error("bounds", e);
      }
    }
    reader.seek(position);
    history.event("seek", position);
  }

  private void spotCheck(List<String> topics) throws Exception {
    try (History history = recorder.history("spot", "{'kind':'reader'" + filterOf(topics) + "}")) {
      while (!recorder.finishing()) {
        Thread.sleep(random.nextInt(100));
        long asked = System.nanoTime();
        Bounds bounds;
        try {
          bounds = recorder.weft.log().bounds();
        } catch (WeftException e) {
          history.error("bounds", e);
          continue;
        }
        history.event("bounds", asked, bounds.start(), bounds.end());
        long start = Math.max(bounds.start(), recorder.base);
        if (start < bounds.end()) {
          readSomeOf(history, topics, start, bounds.end());
        }
      }
    }
  }

  private void readSomeOf(History history, List<String> topics, long start, long end)
      throws Exception {
    ReaderBuilder builder = choosePath(recorder.weft.reader());
    if (!topics.isEmpty()) {
      builder.topics(topics.toArray(String[]::new));
    }
    long asked = System.nanoTime();
    int choice = random.nextInt(3);
    if (choice == 0) {
      try (Reader reader = open(history, builder.fromEnd())) {
        if (reader != null) {
          history.event("bounds", asked, -1, reader.position());
        }
      }
      return;
    }
    long from = choice == 1 ? end - 1 : random.nextLong(start, end);
    long until = Math.min(end, from + 1 + random.nextInt(topics.isEmpty() ? 1000 : 10_000));
    try (Reader reader = open(history, builder.from(from).until(until))) {
      if (reader != null) {
        history.event("seek", from);
        boolean trimmed = false;
        while (!reader.isFinished()) {
          trimmed = !poll(history, reader);
        }
        // A finished reader vouches for all of its range. Only a trim may take it further.
        history.event("at", trimmed ? reader.position() : until);
      }
    }
  }

  /** Returns null if the cluster refused or did not answer. */
  static Reader open(History history, ReaderBuilder builder) throws InterruptedException {
    try {
      return builder.open();
    } catch (WeftException e) {
      history.error("open", e);
      Thread.sleep(200);
      return null;
    }
  }

  /** Returns false if it had to seek past a trim. */
  private boolean poll(History history, Reader reader) throws InterruptedException {
    try {
      history.messages(reader.poll(POLL));
      history.event("at", reader.position());
      Thread.sleep(random.nextInt(10));
      return true;
    } catch (TrimmedException e) {
      history.event("trimmed", e.start());
      reader.seek(e.start());
      return false;
    }
  }
}
