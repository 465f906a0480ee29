import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import java.time.Duration;
import java.util.concurrent.CompletionException;

/** Opens clients of each kind, and uses them once the order to finish says that their history is gone. */
final class Survivor {
  private static final Duration WAIT = Duration.ofSeconds(30);
  private final Recorder recorder;

  Survivor(Recorder recorder) {
    this.recorder = recorder;
  }

  void run() throws Exception {
    Weft weft = recorder.weft;
    try (History history = recorder.history("survivor", "{'kind':'survivor'}")) {
      Publisher unnamed = weft.publisher().open();
      Publisher named = weft.publisher().name(recorder.name).open();
      Reader plain = weft.reader().fromEnd().open();
      Reader member = weft.reader().group(recorder.name).topics("orders").fromEnd().open();
      history.event("opened");
      while (!recorder.finishing()) {
        Thread.sleep(100);
      }
      use(history, "publish", () -> unnamed.publish("orders", new byte[1]).join());
      use(history, "publish-named", () -> named.publish("orders", new byte[1]).join());
      use(history, "poll", () -> plain.poll(WAIT));
      use(history, "poll-group", () -> member.poll(WAIT));
      use(history, "commit", member::commit);
      use(history, "bounds", () -> weft.log().bounds());
      use(history, "open", () -> weft.publisher().open());
    }
  }

  private static void use(History history, String call, Runnable body) {
    try {
      body.run();
      history.event("outlived", call, "SUCCESS");
    } catch (WeftException | CompletionException e) {
      WeftException cause = (WeftException) (e instanceof WeftException ? e : e.getCause());
      history.event("outlived", call, cause.code(), cause.getMessage());
    }
  }
}
