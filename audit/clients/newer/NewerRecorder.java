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
      default -> super.run(client, random);
    }
  }
}
