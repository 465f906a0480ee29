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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Publishes at a steady rate, and opens a new publisher whenever one has ended. The styles are:
 *
 * <ul>
 *   <li>plain: the defaults;
 *   <li>hasty: a short delivery timeout, so that batches are lost;
 *   <li>brittle: short timeouts, and it may stop at a loss, so that publishers end;
 *   <li>idle: silent for longer than the cluster's expiry, between bursts;
 *   <li>quiet: the same for up to a minute, on a topic of its own;
 *   <li>single: one of a crowd, which sends single messages at random moments;
 *   <li>named1, named2, named3: a name that other processes use too.
 * </ul>
 *
 * <p>With a rate of its own, any other publisher sends batches of 64 KiB to 1 MiB instead. It keeps to its
 * schedule, so after a stall it sends as fast as the cluster lets it.
 */
class Publishing {
  private final Recorder recorder;
  final Random random;
  private final double ownRate;
  private long dueNs = System.nanoTime();
  private volatile boolean ended;
  private volatile boolean acknowledgedAfterStop;

  Publishing(Recorder recorder, Random random, double ownRate) {
    this.ownRate = ownRate;
    this.recorder = recorder;
    this.random = random;
  }

  /** Runs publishers that share a rate by Zipf's law, and returns when all have closed. */
  static void runCrowd(Recorder recorder, Random random, int count, int rate) throws Exception {
    double sum = IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum();
    List<Thread> threads = new ArrayList<>();
    for (int rank = 1; rank <= count; rank++) {
      Publishing one = new Publishing(recorder, new Random(random.nextLong()), rate / sum / rank);
      threads.add(Recorder.start("single-" + rank, () -> one.run("single")));
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  void run(String style) throws Exception {
    while (!acknowledgedAfterStop) {
      ended = false;
      runOnePublisher(style);
      Thread.sleep(random.nextInt(700));
    }
  }

  /** The next message of a publisher that has no rate of its own. */
  Draft draft(String id) {
    return Draft.random(id, random);
  }

  /** Returns whether the batch is still atomic. */
  boolean prepare(MessageBatch batch) {
    return true;
  }

  private void runOnePublisher(String style) throws Exception {
    boolean named = style.startsWith("named");
    boolean brittle = style.equals("brittle");
    boolean hasty = brittle || style.equals("hasty") || style.equals("named2");
    hasty |= style.equals("single") && random.nextInt(16) == 0;
    boolean stops = named || style.equals("stopping") || (brittle && random.nextBoolean());
    int timeoutMs = hasty ? 40 + random.nextInt(named ? 1500 : 400) : 30_000;
    Compression anyCodec = Compression.values()[random.nextInt(Compression.values().length)];
    PublisherBuilder builder =
        recorder
            .weft
            .publisher()
            .deliveryTimeout(Duration.ofMillis(recorder.stopping ? 30_000 : timeoutMs))
            .giveUpTimeout(Duration.ofMillis(brittle ? 1000 : 30_000))
            .maxMessageBytes(8 << 20)
            .compression(ownRate > 0 && random.nextInt(4) > 0 ? Compression.NONE : anyCodec)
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
      new Session(history, publisher, style, stops).publish();
      publisher.close();
      history.event("closed");
    }
  }

  /** One publisher's life. It mixes single messages and explicit batches. */
  private final class Session {
    private final History history;
    private final Publisher publisher;
    private final String style;
    private final boolean stops;
    private long sent;
    private int bulkBytes;

    Session(History history, Publisher publisher, String style, boolean stops) {
      this.history = history;
      this.publisher = publisher;
      this.style = style;
      this.stops = stops;
    }

    void publish() throws InterruptedException {
      while (!ended && !acknowledgedAfterStop) {
        if (style.equals("single")) {
          sendSingle();
          dueNs += (long) (random.nextExponential() * 1e9 / ownRate);
          rest((dueNs - System.nanoTime()) / 1_000_000);
          continue;
        }
        if (ownRate > 0) {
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
        int idleMs = style.equals("idle") ? 15_000 : style.equals("quiet") ? 60_000 : 0;
        rest(idleMs > 0 ? random.nextInt(idleMs) : pauseMs);
      }
      if (ended) {
        sendSingle(); // A publisher that has ended must report this as lost.
      }
    }

    /** Sleeps, but for no more than a moment once the recording is stopping. */
    private void rest(long ms) throws InterruptedException {
      for (long left = ms; left > 0; left = recorder.stopping ? 0 : left - 100) {
        Thread.sleep(Math.min(left, 100));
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
      dueNs += (long) (count * 1e9 / ownRate);
      if (random.nextInt(8) == 0) {
        Thread.sleep(Math.max(0, (dueNs - System.nanoTime()) / 1_000_000));
      }
    }

    private Draft next(long batch) {
      String id = history.name + "." + sent++;
      Draft draft =
          switch (style) {
            case "single" -> Draft.ofCrowd(id, random);
            case "quiet" -> Draft.of(id, "quiet", 10, random);
            default -> ownRate > 0 ? Draft.bulky(id, bulkBytes, random) : draft(id);
          };
      draft.recordIn(history, batch);
      return draft;
    }

    private void sendSingle() {
      boolean afterStop = recorder.stopping;
      Draft d = next(sent);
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
      boolean atomic = prepare(batch);
      Deque<Draft> drafts = new ArrayDeque<>();
      for (int i = 0; i < count; i++) {
        Draft d = next(atomic ? number : sent);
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
                acknowledged(drafts.remove(), first + i, afterStop);
              }
            }

            @Override
            public void onFailed(PublishException failure, int messages) {
              for (int i = 0; i < messages; i++) {
                failed(drafts.remove(), failure);
              }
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
