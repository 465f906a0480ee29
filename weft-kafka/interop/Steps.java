import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Performs the steps of programs.py with Java's client. Usage: Steps.java SERVERS NAME */
public final class Steps {
    private static final int PARTITIONS = 3;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final String servers;
    private final String name;
    private final List<KafkaConsumer<String, String>> members = new ArrayList<>();
    private KafkaProducer<String, String> producer;
    private ConsumerGroupMetadata outdated;

    private Steps(String servers, String name) {
        this.servers = servers;
        this.name = name;
    }

    public static void main(String[] args) {
        Steps steps = new Steps(args[0], args[1]);
        for (String line : new BufferedReader(new InputStreamReader(System.in)).lines().toList()) {
            try {
                steps.perform(line.split(" "));
                System.out.println("done");
            } catch (CommitFailedException e) {
                System.out.println("abortable");
            } catch (Exception e) {
                System.out.println(e.toString().replace('\n', ' '));
                break;
            }
        }
        System.exit(0);
    }

    private void perform(String[] words) throws Exception {
        switch (words[0]) {
            case "create" -> create(Integer.parseInt(words[1]));
            case "open" -> {
                producer = new KafkaProducer<>(
                        Map.of("bootstrap.servers", servers, "transactional.id", name), new StringSerializer(), new StringSerializer());
                producer.initTransactions();
            }
            case "begin" -> producer.beginTransaction();
            case "commit" -> producer.commitTransaction();
            case "abort" -> producer.abortTransaction();
            case "send" -> {
                Integer partition = words[1].equals("any") ? null : Integer.valueOf(words[1]);
                Stream.of(words).skip(2).forEach(value -> producer.send(new ProducerRecord<>(name + "-out", partition, null, value)));
            }
            case "flush" -> producer.flush();
            case "pause" -> Thread.sleep(Long.parseLong(words[1]));
            case "offset" -> sendOffset(groupOf(words[1]), words[2], words[3]);
            case "outdated" -> sendOffset(outdated, words[1], words[2]);
            case "read" -> read();
            default -> rebalance(words[0].equals("join"));
        }
    }

    /** kafkajs's members would remove an offset that lies beyond their input. */
    private void create(int count) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            admin.createTopics(Stream.of("-in", "-out").map(end -> new NewTopic(name + end, PARTITIONS, (short) 1)).toList())
                    .all()
                    .get();
        }
        try (KafkaProducer<String, String> feeder =
                new KafkaProducer<>(Map.of("bootstrap.servers", servers), new StringSerializer(), new StringSerializer())) {
            IntStream.range(0, count * PARTITIONS).forEach(number -> feeder.send(new ProducerRecord<>(name + "-in", number % PARTITIONS, null, "")));
        }
    }

    private ConsumerGroupMetadata groupOf(String group) {
        if (group.equals("members")) {
            return members.get(0).groupMetadata();
        }
        try (KafkaConsumer<String, String> nobody = consumer(group)) {
            return nobody.groupMetadata();
        }
    }

    private void sendOffset(ConsumerGroupMetadata group, String partition, String offset) {
        producer.sendOffsetsToTransaction(
                Map.of(new TopicPartition(name + "-in", Integer.parseInt(partition)), new OffsetAndMetadata(Long.parseLong(offset))), group);
    }

    private void rebalance(boolean joins) throws TimeoutException {
        outdated = members.isEmpty() ? null : members.get(0).groupMetadata();
        if (joins) {
            members.add(consumer("members"));
            members.get(members.size() - 1).subscribe(List.of(name + "-in"));
        } else {
            members.remove(members.size() - 1).close();
        }
        Instant deadline = Instant.now().plus(PATIENCE);
        while (members.stream().anyMatch(member -> member.assignment().isEmpty())
                || members.stream().mapToInt(member -> member.assignment().size()).sum() != PARTITIONS) {
            if (Instant.now().isAfter(deadline)) {
                throw new TimeoutException("the members have not shared the partitions");
            }
            members.forEach(member -> member.poll(Duration.ofMillis(20)));
        }
    }

    /** A new producer first ends whatever is open. */
    private void read() throws Exception {
        perform(new String[] {"open"});
        List<TopicPartition> all = IntStream.range(0, PARTITIONS).mapToObj(index -> new TopicPartition(name + "-out", index)).toList();
        try (KafkaConsumer<String, String> reader = consumer("reader");
                Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            reader.assign(all);
            reader.seekToBeginning(all);
            Map<TopicPartition, Long> ends = reader.endOffsets(all);
            while (all.stream().anyMatch(partition -> reader.position(partition) < ends.get(partition))) {
                reader.poll(Duration.ofMillis(100)).forEach(record -> System.out.println("record " + record.partition() + " " + record.value()));
            }
            for (String group : List.of("members", "others")) {
                admin.listConsumerGroupOffsets(name + "-" + group, new ListConsumerGroupOffsetsOptions().requireStable(true))
                        .partitionsToOffsetAndMetadata()
                        .get()
                        .forEach((partition, at) -> System.out.println("offset " + group + " " + partition.partition() + " " + at.offset()));
            }
        }
    }

    private KafkaConsumer<String, String> consumer(String group) {
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", servers, "group.id", name + "-" + group));
        settings.putAll(Map.of("enable.auto.commit", false, "isolation.level", "read_committed", "heartbeat.interval.ms", 100));
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }
}
