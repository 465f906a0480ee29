package io.weft.testing.kafka;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** One bare connection to a listener, for requests that a well-behaved client sends only at unlucky moments. */
final class Line implements AutoCloseable {
    private final Socket socket;
    private final ArrayDeque<RequestHeader> sent = new ArrayDeque<>();
    private int correlationId;
    private String clientId = "test";

    Line(int port) throws IOException {
        this(new Socket("127.0.0.1", port));
    }

    Line(Socket connected) throws IOException {
        socket = connected;
        socket.setSoTimeout(60_000);
    }

    static ProduceRequestData produce(String topic, MemoryRecords records) {
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
        return request;
    }

    void setClientId(String id) {
        clientId = id;
    }

    void send(ApiMessage request, int version) throws IOException {
        RequestHeader header =
                new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, clientId, ++correlationId);
        sent.add(header);
        sendFrame(
                Utils.toArray(RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version)));
    }

    void sendFrame(byte[] body) throws IOException {
        sendBytes(ByteBuffer.allocate(4 + body.length)
                .putInt(body.length)
                .put(body)
                .array());
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    InputStream input() throws IOException {
        return socket.getInputStream();
    }

    byte[] receiveFrame() throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        return in.readNBytes(in.readInt());
    }

    <T> T receive(Class<T> type) throws IOException {
        return type.cast(AbstractResponse.parseResponse(ByteBuffer.wrap(receiveFrame()), sent.remove())
                .data());
    }

    <T> T call(ApiMessage request, int version, Class<T> type) throws IOException {
        send(request, version);
        return receive(type);
    }

    /** The answer to a produce request: its offset, or the name of its error. */
    Object outcome() throws IOException {
        PartitionProduceResponse answer = receive(ProduceResponseData.class)
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .get(0);
        return answer.errorCode() == 0 ? (Object) answer.baseOffset() : Errors.forCode(answer.errorCode());
    }

    Object append(String topic, MemoryRecords records) throws IOException {
        send(produce(topic, records), 9);
        return outcome();
    }

    /** Whether the listener closes the connection without another word. */
    boolean isClosedByListener() throws IOException {
        try {
            return socket.getInputStream().read() < 0;
        } catch (SocketException reset) {
            return true;
        }
    }

    /** Whether the listener neither sends anything nor closes the connection for that long. */
    boolean staysSilentFor(Duration time) throws IOException {
        int usualMs = socket.getSoTimeout();
        socket.setSoTimeout((int) time.toMillis());
        try {
            socket.getInputStream().read();
            return false;
        } catch (SocketTimeoutException silence) {
            return true;
        } finally {
            socket.setSoTimeout(usualMs);
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
