import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.protocol.batch.Header;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** A message that is about to be sent. Its id is unique, and its other fields are random. */
record Draft(
    String id, String topic, byte[] key, byte[] value, long timestamp, List<Header> headers) {
  private static final String[] TOPICS = {"orders", "trucks", "notes"};
  private static final byte[] TEXT = new byte[2 << 20];

  static {
    Random random = new Random();
    for (int i = 0; i < TEXT.length; i++) {
      TEXT[i] = (byte) ('a' + random.nextInt(16));
    }
  }

  static Draft random(String id, Random random) {
    int draw = random.nextInt(10_000);
    int padding = random.nextInt(draw == 0 ? 900_000 : draw < 50 ? 20_000 : 300);
    return of(id, TOPICS[random.nextInt(TOPICS.length)], padding, random);
  }

  /** Few of these are for the groups' topics, which keeps the record of a heavy load small. */
  static Draft bulky(String id, int padding, Random random) {
    return of(id, TOPICS[Math.min(random.nextInt(32), 2)], padding, random);
  }

  /** About 1 KiB, mostly for one of many topics, of which some are busy and some are rare. */
  static Draft ofCrowd(String id, Random random) {
    String topic = random.nextInt(32) == 0 ? TOPICS[random.nextInt(2)] : crowdTopic(random);
    return of(id, topic, 1000, random);
  }

  static String crowdTopic(Random random) {
    return "t" + random.nextInt(1 + random.nextInt(64));
  }

  static Draft of(String id, String topic, int padding, Random random) {
    // Groups are checked key by key, so only the topic that they do not read has keyless messages.
    boolean keyless = topic.equals("notes") && random.nextBoolean();
    byte[] key = keyless ? null : ("k" + random.nextInt(300)).getBytes(UTF_8);
    byte[] value = Arrays.copyOf((id + " ").getBytes(UTF_8), id.length() + 1 + padding);
    System.arraycopy(TEXT, random.nextInt(TEXT.length - padding), value, id.length() + 1, padding);
    List<Header> headers =
        random.nextInt(4) == 0
            ? List.of(new Header("id", id.getBytes(UTF_8)), new Header("none", null))
            : List.of();
    long timestamp = System.currentTimeMillis() - random.nextInt(1000);
    if (random.nextInt(2000) == 0) {
      timestamp += random.nextInt(20_000); // A search by time must find these, far back as they lie.
    }
    return new Draft(id, topic, key, value, timestamp, headers);
  }

  /** Records the message before it is sent. Messages with one batch number are atomic. */
  void recordIn(History history, long batch) {
    String content = History.content(topic, key, value);
    history.event("send", id, content, History.extras(timestamp, headers), batch);
  }
}
