import io.weft.client.Weft;
import io.weft.client.WeftBuilder;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One client process: {@code Recorder FOLDER NAME SEED BASE RATE CLIENT...}. It runs each client on
 * a thread, and takes the cluster from the same variables as the weft command.
 *
 * <p>Standard input steers it. "stop" has each publisher get one more acknowledgement and close.
 * "finish END" has each reader read up to END and close. It answers each with "done". At the end
 * of its input it exits at once.
 */
public class Recorder {
  final Weft weft = connect();
  final Path folder;
  final String name;

  /** The log's end when the recording began. It also makes group and publisher names unique. */
  final long base;

  /** Messages a second for each publisher. */
  final int rate;

  volatile boolean stopping;
  volatile long end = Long.MAX_VALUE;
  private final AtomicInteger histories = new AtomicInteger();

  Recorder(String[] args) throws Exception {
    folder = Path.of(args[0]);
    name = args[1];
    base = Long.parseLong(args[3]);
    rate = Integer.parseInt(args[4]);
  }

  public static void main(String[] args) throws Exception {
    new Recorder(args).serve(args);
  }

  final void serve(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, e) -> {
          e.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    Random seeds = new Random(Long.parseLong(args[2]));
    List<Thread> publishers = new ArrayList<>();
    List<Thread> readers = new ArrayList<>();
    for (String client : List.of(args).subList(5, args.length)) {
      Random random = new Random(seeds.nextLong());
      Thread thread = start(client, () -> run(client, random));
      (client.contains("publish") ? publishers : readers).add(thread);
    }
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      if (line.equals("stop")) {
        stopping = true;
        answerAfter(publishers);
      } else {
        end = Long.parseLong(line.split(" ")[1]);
        answerAfter(readers);
      }
    }
    Runtime.getRuntime().halt(0);
  }

  void run(String client, Random random) throws Exception {
    String[] parts = client.split(":");
    switch (parts[0]) {
      case "publish" -> new Publishing(this, random, 0).run(parts[1]);
      case "bulk-publish" -> new Publishing(this, random, Integer.parseInt(parts[2])).run(parts[1]);
      case "crowd-publish" ->
          Publishing.runCrowd(this, random, Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
      case "switch-topics" -> new Switching(this, random).run();
      case "read" -> new Reading(this, random).run(parts[1]);
      case "group" -> new Membership(this, random).run(parts[1], parts[2]);
      case "kafka-publish" -> new KafkaClients(this, random).produce(parts[1]);
      case "kafka-idle-groups" -> new KafkaQuestions(this, random).abandonGroups();
      case "kafka-search" -> new KafkaQuestions(this, random).search();
      case "kafka-read" -> new KafkaClients(this, random).consume(parts[1]);
      case "kafka-group" -> new KafkaClients(this, random).join();
      default -> throw new IllegalArgumentException("no such client: " + client);
    }
  }

  /** Starts a new record. The header is JSON, with single quotes for double ones. */
  History history(String client, String header) {
    return new History(folder, name + "-" + client + "-" + histories.incrementAndGet(), header);
  }

  boolean finishing() {
    return end != Long.MAX_VALUE;
  }

  private static Weft connect() throws Exception {
    WeftBuilder builder = Weft.builder(System.getenv("WEFT_SERVER")).threads(2);
    String ca = System.getenv("WEFT_CA_FILE");
    if (ca != null) {
      builder.token(Path.of(ca), token());
    }
    return builder.connectLazily();
  }

  static String token() throws Exception {
    return Files.readString(Path.of(System.getenv("WEFT_TOKEN_FILE"))).trim();
  }

  private static void answerAfter(List<Thread> threads) {
    start(
        "answer",
        () -> {
          for (Thread thread : threads) {
            thread.join();
          }
          System.out.println("done");
        });
  }

  interface Task {
    void run() throws Exception;
  }

  static Thread start(String name, Task task) {
    Runnable body =
        () -> {
          try {
            task.run();
          } catch (Exception e) {
            throw new IllegalStateException(name + " failed", e);
          }
        };
    Thread thread = new Thread(body, name);
    thread.start();
    return thread;
  }
}
