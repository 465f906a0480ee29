package io.weft.node.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpResponseStatus;

/** What an HTTP request gets. */
public record Answer(HttpResponseStatus status, String type, byte[] body) {
    static Answer ok(String type, String body) {
        return new Answer(HttpResponseStatus.OK, type + "; charset=utf-8", body.getBytes(UTF_8));
    }

    public static Answer line(HttpResponseStatus status, String text) {
        return new Answer(status, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
    }
}
