import io.weft.client.MessageBatch;
import java.util.Random;

/**
 * Publishes single messages and divisible batches, among them some that the cluster must refuse.
 * Those have the topic "refused". The cause is "rights", for a user who may publish to the other
 * topics, or "size", for a cluster whose batch.max.bytes is 4 MiB at most.
 */
final class Refusals extends Publishing {
  private final boolean bySize;

  Refusals(Recorder recorder, Random random, String cause) {
    super(recorder, random, 0);
    bySize = cause.equals("size");
  }

  @Override
  Draft draft(String id) {
    if (random.nextInt(bySize ? 300 : 40) > 0) {
      return super.draft(id);
    }
    Draft d = Draft.of(id, "refused", 10, random);
    byte[] value = d.value();
    if (bySize) {
      value = new byte[(4 << 20) + 1];
      random.nextBytes(value); // No codec shrinks it.
    }
    return new Draft(id, d.topic(), d.key(), value, d.timestamp(), d.headers());
  }

  @Override
  boolean prepare(MessageBatch batch) {
    batch.divisible();
    return false;
  }
}
