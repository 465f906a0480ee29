package io.weft.testing.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.Crc32C;

/**
 * A client sends a real node of 1 GiB any run of the requests that its Kafka listener offers, with odd values in them and
 * now and then a wrong byte. The node must not stop, and must still store another producer's record. It is a process of
 * its own and keeps its state between inputs, so the fuzzer sees none of its coverage, and a finding may need earlier inputs.
 */
final class KafkaTarget implements Target {
    private static final int MAX_STEPS = 40;
    private static final int ANSWER_MS = 20;
    private static final int CRC_INDEX = 17;
    private static final int CHECKED_INDEX = CRC_INDEX + Integer.BYTES;
    private static final List<String> TEXTS =
            List.of("a", "a", "a", "a", "b", "", "consumer", "__weft_log", "é\n\0", "a/0", "x".repeat(300));

    private final LocalCluster cluster;
    private final int port;
    private final KafkaProducer<byte[], byte[]> honest;
    private final List<ApiVersion> offered;

    KafkaTarget() {
        try {
            port = Layout.freePorts(2) + 1;
            cluster = LocalCluster.temporary(
                    Path.of("target"),
                    new Layout()
                            .nodes(1)
                            .faults(0)
                            .port(port - 1)
                            .set("kafka.port", String.valueOf(port))
                            .jvmOption(1, "-XX:MaxRAM=1g"));
            honest = new KafkaProducer<>(
                    Map.of("bootstrap.servers", "127.0.0.1:" + port, "linger.ms", 0),
                    new ByteArraySerializer(),
                    new ByteArraySerializer());
            store("a");
            offered = askVersions();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void run(byte[] input) throws IOException {
        Choices choices = new Choices(input);
        for (int step = 0; step < MAX_STEPS && choices.hasMore(); step++) {
            try (Socket odd = new Socket("127.0.0.1", port)) {
                odd.setSoTimeout(ANSWER_MS);
                for (int left = 1 + choices.below(3) / 2; left > 0; left--) {
                    send(odd, request(choices));
                }
                odd.getInputStream().read();
            } catch (SocketTimeoutException | SocketException unanswered) {
                // It may rightly wait, or close the connection.
            }
        }
        assertThat(cluster.node(1).isRunning()).as(cluster.node(1).lastWords()).isTrue();
        store("honest");
    }

    @Override
    public void close() throws IOException {
        honest.close();
        cluster.close();
    }

    private void store(String topic) {
        try {
            honest.send(new ProducerRecord<>(topic, new byte[10])).get();
        } catch (InterruptedException | ExecutionException e) {
            throw new AssertionError("a record was not stored", e);
        }
    }

    private List<ApiVersion> askVersions() throws IOException {
        RequestHeader header = new RequestHeader(ApiKeys.API_VERSIONS, (short) 0, "", 0);
        try (Socket socket = new Socket("127.0.0.1", port)) {
            send(socket, withHeader(header, new byte[0]));
            DataInputStream in = new DataInputStream(socket.getInputStream());
            ByteBuffer answer = ByteBuffer.wrap(in.readNBytes(in.readInt()));
            return List.copyOf(((ApiVersionsResponseData)
                            AbstractResponse.parseResponse(answer, header).data())
                    .apiKeys());
        }
    }

    private byte[] request(Choices choices) {
        // The first two are Produce and Fetch.
        ApiVersion range = choices.among(choices.below(4) == 3 ? offered.subList(0, 2) : offered);
        ApiKeys api = ApiKeys.forId(range.apiKey());
        int newest = range.maxVersion();
        short version = (short) (newest - choices.below(newest - api.oldestVersion() + 1));
        Struct body = (Struct) value(api.messageType.requestSchemas()[version], choices, 0);
        ByteBuffer bytes = ByteBuffer.allocate(body.sizeOf());
        body.writeTo(bytes);
        return mostlyIntact(withHeader(new RequestHeader(api, version, "odd", 0), bytes.array()), 0, choices);
    }

    private static byte[] withHeader(RequestHeader header, byte[] body) {
        ByteBuffer start = MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion())
                .buffer();
        return ByteBuffer.allocate(start.remaining() + body.length)
                .put(start)
                .put(body)
                .array();
    }

    private static void send(Socket socket, byte[] request) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + request.length)
                        .putInt(request.length)
                        .put(request)
                        .array());
    }

    private static Object value(Type type, Choices choices, int depth) {
        if (type instanceof TaggedFields) {
            return new TreeMap<Integer, Object>();
        } else if (type.isNullable() && choices.below(type.toString().contains("STRING") ? 2 : 8) == 1) {
            return null;
        } else if (type instanceof Schema schema) {
            Struct struct = new Struct(schema);
            for (BoundField field : schema.fields()) {
                struct.set(field, value(field.def.type, choices, depth));
            }
            return struct;
        } else if (type.isArray()) {
            int count = choices.among(depth == 0 ? List.of(1, 1, 1, 2, 0, 3, 400) : List.of(1, 1, 2, 0, 3));
            Object repeated = value(type.arrayElementType().orElseThrow(), choices, depth + 1);
            return IntStream.range(0, count)
                    .mapToObj(i -> i == 1 ? value(type.arrayElementType().orElseThrow(), choices, depth + 1) : repeated)
                    .toArray();
        }
        return switch (type.toString().replace("COMPACT_", "").replace("NULLABLE_", "")) {
            case "BOOLEAN" -> choices.below(2) == 1;
            case "INT8" -> (byte) number(choices);
            case "INT16" -> (short) number(choices);
            case "INT32" -> (int) number(choices);
            case "INT64" -> number(choices);
            case "UUID" -> new Uuid(0, number(choices));
            case "STRING" -> choices.among(TEXTS);
            case "BYTES" -> ByteBuffer.wrap(new byte[choices.below(40)]);
            case "RECORDS" -> records(choices);
            default -> throw new IllegalArgumentException("no values for " + type);
        };
    }

    /** Mostly those that requests need to get past their first checks. */
    private static long number(Choices choices) {
        return choices.below(2) == 0 ? choices.among(List.of(0, 0, -1, 1, 10_000)) : choices.number();
    }

    /** The checksum is right, so that a wrong byte gets as far as the records. */
    private static MemoryRecords records(Choices choices) {
        SimpleRecord[] records = Stream.generate(() -> new SimpleRecord(
                        Math.max(-1, number(choices)),
                        bytesOrNull(choices),
                        bytesOrNull(choices),
                        Stream.generate(() -> new RecordHeader(choices.among(TEXTS), bytesOrNull(choices)))
                                .limit(choices.below(3))
                                .toArray(Header[]::new)))
                .limit(1 + choices.below(3))
                .toArray(SimpleRecord[]::new);
        Compression compression =
                Compression.of(choices.among(List.of(CompressionType.values()))).build();
        MemoryRecords built = choices.below(2) == 0
                ? MemoryRecords.withRecords(compression, records)
                : MemoryRecords.withIdempotentRecords(
                        compression,
                        choices.number() & Long.MAX_VALUE,
                        (short) choices.below(3),
                        choices.below(4),
                        records);
        ByteBuffer batch = ByteBuffer.wrap(mostlyIntact(Utils.toArray(built.buffer()), CHECKED_INDEX, choices));
        batch.putInt(CRC_INDEX, (int) Crc32C.compute(batch, CHECKED_INDEX, batch.limit() - CHECKED_INDEX));
        return MemoryRecords.readableRecords(batch);
    }

    private static byte[] bytesOrNull(Choices choices) {
        return choices.below(4) == 3 ? null : choices.among(TEXTS).getBytes(UTF_8);
    }

    private static byte[] mostlyIntact(byte[] bytes, int from, Choices choices) {
        if (choices.below(4) == 3) {
            bytes[from + choices.below(Math.min(65_536, bytes.length - from))] = (byte) choices.number();
        }
        return bytes;
    }
}
