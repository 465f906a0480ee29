package io.weft.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.kafka.common.ChunkedRecords;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;

class ResponseWriterTest {
    @Test
    void chunksGiveTheSameBytesAsOneBufferAndAreReleasedWithTheResponse() {
        List<ByteBuf> parts = Stream.of("a", "bb", "ccc", "d", "ee", "f")
                .map(text -> Unpooled.copiedBuffer(text, UTF_8))
                .toList();
        ByteBuf spliced = encode(Stream.of(
                new ChunkedRecords(parts.subList(0, 2), parts.get(2)),
                new ChunkedRecords(List.of(), parts.get(3)),
                new ChunkedRecords(parts.subList(4, 5), parts.get(5))));
        parts.forEach(ByteBuf::release);
        ByteBuf copied =
                encode(Stream.of("abbccc", "d", "eef").map(text -> MemoryRecords.readableRecords(UTF_8.encode(text))));

        assertThat(spliced).isEqualTo(copied);
        assertThat(spliced.release() && copied.release()).isTrue();
        assertThat(parts).allMatch(part -> part.refCnt() == 0);
    }

    private static ByteBuf encode(Stream<? extends BaseRecords> records) {
        FetchResponseData response = new FetchResponseData();
        response.responses()
                .add(new FetchableTopicResponse()
                        .setTopic("t")
                        .setPartitions(records.map(each -> new PartitionData().setRecords(each))
                                .toList()));
        return Apis.encode(new RequestHeader(ApiKeys.FETCH, (short) 12, "", 1), (short) 12, response);
    }
}
