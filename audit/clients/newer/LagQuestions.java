import io.weft.client.Lag;
import io.weft.client.WeftException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Leaves groups standing at known positions, each on one topic, and keeps asking for their lag. */
final class LagQuestions {
  private static final String[] TOPICS = {"trucks", "quiet", "t40", "t3"};
  private final Recorder recorder;
  private final Random random;
  private final List<Group> groups = new ArrayList<>();
  private int made;

  private record Group(String name, String topic, long position) {}

  LagQuestions(Recorder recorder, Random random) {
    this.recorder = recorder;
    this.random = random;
  }

  void run() throws Exception {
    try (History history = recorder.history("lag", "{'kind':'lag'}")) {
      while (!recorder.finishing()) {
        Thread.sleep(random.nextInt(600));
        try {
          if (groups.isEmpty() || random.nextInt(20) == 0) {
            addGroup();
          }
          Group group = groups.get(random.nextInt(groups.size()));
          long asked = System.nanoTime();
          Lag lag = recorder.weft.groups().lag(group.name()).orElseThrow();
          history.event("lag", asked, group.topic(), group.position(), lag.messages(), lag.exact());
        } catch (WeftException e) {
          history.error("lag", e);
        }
      }
    }
  }

  private void addGroup() {
    String name = "lagging-" + recorder.base + "-" + made;
    String topic = TOPICS[made++ % TOPICS.length];
    try (var reader = recorder.weft.reader().group(name).topics(topic).fromEnd().open()) {
      reader.commit();
    }
    long position = recorder.weft.groups().describe(name).position().orElseThrow();
    groups.add(new Group(name, topic, position));
  }
}
