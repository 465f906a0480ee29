package io.weft.testing.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.weft.node.http.MessageParser;
import io.weft.node.http.MessageParser.Line;
import io.weft.protocol.batch.Header;
import io.weft.protocol.batch.Topics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/** The body of a POST. It is refused with a reason, or means to the node what it means to a plain JSON parser. */
final class HttpBodyTarget implements Target {
    private final ObjectMapper json = new ObjectMapper();

    @Override
    public void run(byte[] input) throws IOException {
        List<Line> lines;
        try {
            lines = MessageParser.parse(input, input.length, "default", 7);
        } catch (RuntimeException e) {
            if (MessageParser.isRefusal(e)) {
                return;
            }
            throw e;
        }
        List<JsonNode> objects =
                json.readerFor(JsonNode.class).<JsonNode>readValues(input).readAll();
        assertThat(lines).isNotEmpty().hasSameSizeAs(objects);
        for (int i = 0; i < lines.size(); i++) {
            Line line = lines.get(i);
            JsonNode object = objects.get(i);
            assertThat(Topics.check(line.topic()))
                    .isEqualTo(object.path("topic").asText("default"));
            assertThat(line.key()).isEqualTo(bytes(object, "key"));
            assertThat(line.value()).isEqualTo(bytes(object, "value"));
            assertThat(line.timestamp()).isEqualTo(object.path("timestamp").asLong(7));
            List<Header> headers = new ArrayList<>();
            object.path("headers")
                    .forEach(each -> headers.add(new Header(each.get("key").asText(), bytes(each, "value"))));
            assertThat(line.headers()).isEqualTo(headers);
        }
    }

    @Override
    public List<byte[]> seeds() {
        return Stream.of(
                        "{}",
                        "{'topic':'t','key':'k','value':'v'}\n{'value':null,'headers':null}\r\n\n",
                        "{'value':'\\ud83d\\ude00 \\n\\u0000 é€','timestamp':-1,'position':3,'publisher':9}",
                        "{'key_base64':'/w==','key':'x','value':'y','value_base64':'AP8Q'}",
                        "{'headers':[{'key':'a','value':'b'},{'key':'','value_base64':'gA=='},{'key':'a'}]}")
                .map(text -> text.replace('\'', '"').getBytes(UTF_8))
                .toList();
    }

    private static byte[] bytes(JsonNode object, String field) {
        if (object.hasNonNull(field + "_base64")) {
            return Base64.getDecoder().decode(object.get(field + "_base64").textValue());
        }
        return object.hasNonNull(field) ? object.get(field).textValue().getBytes(UTF_8) : null;
    }
}
