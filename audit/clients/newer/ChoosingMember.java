import io.weft.client.GroupListener;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Receipt;
import io.weft.client.TrimmedException;
import io.weft.client.WeftException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * A member that works more slowly than it polls, and commits only as far as it has got. It records
 * what its listener hears, and commits in some of those calls.
 */
final class ChoosingMember extends Membership {
  private final Recorder recorder;

  /** The receipts of the messages in hand, in the order in which they were returned. */
  private final Deque<Receipt> inHand = new ArrayDeque<>();

  ChoosingMember(Recorder recorder, Random random) {
    super(recorder, random);
    this.recorder = recorder;
  }

  @Override
  Reader open(History history, ReaderBuilder builder) throws InterruptedException {
    inHand.clear();
    GroupListener listener =
        new GroupListener() {
          @Override
          public void onAssigned(Reader reader, Set<Integer> slots) {
            history.event("assigned", slots.toArray());
          }

          @Override
          public void onRevoked(Reader reader, Set<Integer> slots) {
            history.event("revoked", slots.toArray());
            if (random.nextBoolean()) {
              commitAll(history, reader);
            }
            history.event("gone");
          }

          @Override
          public void onLost(Reader reader, Set<Integer> slots) {
            history.event("taken", slots.toArray());
            if (random.nextBoolean()) {
              commitAll(history, reader);
            }
            history.event("gone");
          }
        };
    return super.open(history, builder.listener(listener));
  }

  @Override
  List<Message> poll(History history, Reader reader) {
    List<Message> messages;
    try {
      messages = super.poll(history, reader);
    } catch (TrimmedException e) {
      inHand.clear(); // The seek that follows may go back past them.
      throw e;
    }
    history.event("slots", messages.stream().map(Message::slot).distinct().toArray());
    messages.forEach(message -> inHand.add(message.receipt()));
    return messages;
  }

  @Override
  void commit(History history, Reader reader) {
    if (recorder.finishing()) {
      commitAll(history, reader);
      return;
    }
    int count = random.nextInt(inHand.size() + 1);
    if (count == 0) {
      return;
    }
    Receipt last = null;
    for (int i = 0; i < count; i++) {
      last = inHand.remove();
    }
    try {
      history.event("commit", inHand.size());
      reader.commit(last);
    } catch (WeftException e) {
      history.error("commit", e);
    }
  }

  private void commitAll(History history, Reader reader) {
    inHand.clear();
    super.commit(history, reader);
  }

  @Override
  void commitReturned(Reader reader) {
    reader.commit(reader.receipt());
  }
}
