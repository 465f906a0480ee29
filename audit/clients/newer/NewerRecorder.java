import java.util.Random;

/** A {@link Recorder} that also has the clients whose calls or promises release 0.1 lacks. */
public final class NewerRecorder extends Recorder {
  private NewerRecorder(String[] args) throws Exception {
    super(args);
  }

  public static void main(String[] args) throws Exception {
    new NewerRecorder(args).serve(args);
  }

  @Override
  void run(String client, Random random) throws Exception {
    String[] parts = client.split(":");
    switch (parts[0]) {
      case "refused-publish" -> new Refusals(this, random, parts[1]).run(parts[2]);
      case "choosing-group" -> new ChoosingMember(this, random).run("chosen", parts[1]);
      case "lag" -> new LagQuestions(this, random).run();
      case "survivor" -> new Survivor(this).run();
      case "kafka-survivor" -> new KafkaSurvivor(this).run();
      case "kafka-restarts" -> new KafkaRestarts(this, random).run();
      case "feature-publish" -> new FeatureWriters(this, random).publish(parts[1].split(","));
      case "publish-if" -> new FeatureWriters(this, random).publishIf();
      case "follow" -> new FeatureReaders(this, random, parts[0]).follow(parts[1]);
      case "replay" -> new FeatureReaders(this, random, parts[0]).replay(parts[1].split(","), false);
      case "by-key" -> new FeatureReaders(this, random, parts[0]).replay(parts[1].split(","), true);
      case "read-all" -> new FeatureReaders(this, random, parts[0]).readAll(parts[1].split(","));
      case "lagging-group" -> new FeatureReaders(this, random, parts[0]).lagInGroup(parts[1]);
      case "consume" -> new FeatureReaders(this, random, parts[0]).consume(parts[1].split(","));
      default -> super.run(client, random);
    }
  }
}
