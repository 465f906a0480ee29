import io.weft.client.BatchCallback;
import io.weft.client.LostException;
import io.weft.client.MessageBatch;
import io.weft.client.OutcomeUnknownException;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.client.WeftException;
import io.weft.protocol.batch.Compression;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Publishes at a steady rate, and opens a new publisher whenever one has ended. The styles are:
 *
 * <ul>
 *   <li>plain: the defaults;
 *   <li>hasty: a short delivery timeout, so that batches are lost;
 *   <li>brittle: short timeouts, and it may stop at a loss, so that publishers end;
 *   <li>idle: silent for longer than the cluster's expiry, between bursts;
 *   <li>named1, named2, named3: a name that other processes use too.
 * </ul>
 *
 * <p>With a rate of its own, a publisher sends batches of 64 KiB to 1 MiB instead. It keeps to its
 * schedule, so after a stall it sends as fast as the cluster lets it.
 */
final class Publishing {
  private final Recorder recorder;
  private final Random random;
  private final int bulkRate;
  private long dueNs = System.nanoTime();
  private volatile boolean ended;
  private volatile boolean acknowledgedAfterStop;

  Publishing(Recorder recorder, Random random, int bulkRate) {
    this.bulkRate = bulkRate;
    this.recorder = recorder;
    this.random = random;
  }

  void run(String style) throws Exception {
    while (!acknowledgedAfterStop) {
      ended = false;
      runOnePublisher(style);
      Thread.sleep(random.nextInt(700));
    }
  }

  private void runOnePublisher(String style) throws Exception {
    boolean named = style.startsWith("named");
    boolean brittle = style.equals("brittle");
    boolean hasty = brittle || style.equals("hasty") || style.equals("named2");
    boolean stops = named || (brittle && random.nextBoolean());
    int timeoutMs = hasty ? 40 + random.nextInt(named ? 1500 : 400) : 30_000;
    Compression anyCodec = Compression.values()[random.nextInt(Compression.values().length)];
    PublisherBuilder builder =
        recorder
            .weft
            .publisher()
            .deliveryTimeout(Duration.ofMillis(recorder.stopping ? 30_000 : timeoutMs))
            .giveUpTimeout(Duration.ofMillis(brittle ? 1000 : 30_000))
            .compression(bulkRate > 0 && random.nextInt(4) > 0 ? Compression.NONE : anyCodec)
            .ownConnections(random.nextInt(4) == 0);
    if (named) {
      builder.name(style + "-" + recorder.base);
    } else {
      builder.stopAtLoss(stops);
    }
    String header =
        "{'kind':'publisher','name':%s,'stops':%s,'timeout_ms':%d}"
            .formatted(named ? "'" + style + "'" : "null", stops, timeoutMs);
    try (History history = recorder.history(style, header)) {
      history.event("opening");
      Publisher publisher;
      try {
        publisher = builder.open();
      } catch (WeftException e) {
        history.error("open", e);
        return;
      }
      for (var outcome : publisher.unconfirmedBefore()) {
        history.event(
            "unconfirmed", outcome.orderedBefore(), outcome.messages(), outcome.position());
      }
      history.event("opened", publisher.orderedBefore());
      new Session(history, publisher, stops).publish(style.equals("idle"));
      publisher.close();
      history.event("closed");
    }
  }

  /** One publisher's life. It mixes single messages and explicit batches. */
  private final class Session {
    private final History history;
    private final Publisher publisher;
    private final boolean stops;
    private long sent;
    private int bulkBytes;

    Session(History history, Publisher publisher, boolean stops) {
      this.history = history;
      this.publisher = publisher;
      this.stops = stops;
    }

    void publish(boolean idle) throws InterruptedException {
      while (!ended && !acknowledgedAfterStop) {
        if (bulkRate > 0) {
          sendBulk();
          continue;
        }
        int count = 1 + random.nextInt(random.nextInt(8) == 0 ? 30 : 3);
        if (random.nextBoolean()) {
          sendBatch(count);
        } else {
          for (int i = 0; i < count; i++) {
            sendSingle();
          }
        }
        // The pauses are uneven, so that several batches are often on their way together.
        long pauseMs = random.nextBoolean() ? 0 : count * 2000L / recorder.rate;
        Thread.sleep(idle && !recorder.stopping ? random.nextInt(15_000) : pauseMs);
      }
      if (ended) {
        sendSingle(); // A publisher that has ended must report this as lost.
      }
    }

    private void sendBulk() throws InterruptedException {
      int draw = random.nextInt(8);
      bulkBytes = draw < 5 ? 1024 : draw < 7 ? 4096 : 16_384;
      int count = draw < 5 ? 64 : 65_536 / bulkBytes + random.nextInt(61);
      if (random.nextInt(4) > 0) {
        sendBatch(count);
      } else {
        for (int i = 0; i < count; i++) {
          sendSingle();
        }
      }
      dueNs += count * 1_000_000_000L / bulkRate;
      if (random.nextInt(8) == 0) {
        Thread.sleep(Math.max(0, (dueNs - System.nanoTime()) / 1_000_000));
      }
    }

    private Draft draft(long batch) {
      String id = history.name + "." + sent++;
      Draft draft = bulkRate > 0 ? Draft.bulky(id, bulkBytes, random) : Draft.random(id, random);
      draft.recordIn(history, batch);
      return draft;
    }

    private void sendSingle() {
      boolean afterStop = recorder.stopping;
      Draft d = draft(sent);
      publisher
          .publish(d.topic(), Publisher.BY_KEY, d.timestamp(), d.key(), d.headers(), d.value())
          .whenComplete(
              (position, failure) -> {
                if (failure == null) {
                  acknowledged(d, position, afterStop);
                } else {
                  failed(d, failure);
                }
              });
    }

    private void sendBatch(int count) {
      boolean afterStop = recorder.stopping;
      long number = sent;
      MessageBatch batch = publisher.newBatch();
      List<Draft> drafts = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        Draft d = draft(number);
        drafts.add(d);
        byte[] value = d.value();
        batch.add(
            d.topic(), Publisher.BY_KEY, d.timestamp(), d.key(), d.headers(), value, 0,
            value.length);
      }
      publisher.publish(
          batch,
          new BatchCallback() {
            @Override
            public void onOrdered(long first, int messages) {
              for (int i = 0; i < messages; i++) {
                acknowledged(drafts.get(i), first + i, afterStop);
              }
            }

            @Override
            public void onFailed(PublishException failure, int messages) {
              drafts.subList(0, messages).forEach(d -> failed(d, failure));
            }
          });
    }

    private void acknowledged(Draft draft, long position, boolean afterStop) {
      history.event("ack", draft.id(), position);
      if (afterStop) {
        acknowledgedAfterStop = true;
      }
    }

    private void failed(Draft draft, Throwable failure) {
      if (failure instanceof LostException e) {
        history.event("lost", draft.id(), e.code(), e.getMessage());
        if (stops) {
          ended = true;
        }
      } else if (failure instanceof OutcomeUnknownException e) {
        history.event("unknown", draft.id(), e.code(), e.getMessage());
        ended = true;
      } else {
        history.event("error", "publish", "UNDOCUMENTED", failure);
      }
    }
  }
}
