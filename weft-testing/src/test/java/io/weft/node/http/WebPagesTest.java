package io.weft.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebPagesTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            true,  POST, '',        weft.example,   false, ,
            true,  GET,  '',        weft.example,   false, none,
            true,  GET,  topic=a,   weft.example,   true,  same-origin,
            true,  GET,  topic=a,   localhost:7400, false, same-origin,
            true,  GET,  topic=a,   [::1]:7400,     false, same-origin,
            false, GET,  topic=a,   evil.localhost, false, same-origin,
            false, GET,  topic=a,   weft.example,   true,  same-site,
            false, GET,  topic=a,   127.0.0.1:7400, false, same-site,
            false, GET,  topic=a,   weft.example,   true,  cross-site,
            false, GET,  topic=a,   weft.example,   true,  ,            https://weft.example
            false, GET,  topic=a,   weft.example,   true,  same-origin, null
            false, GET,  group=g,   weft.example,   true,  same-origin,
            false, GET,  gr%6fup=g, weft.example,   true,  same-origin,
            false, POST, topic=a,   weft.example,   true,  same-origin,
            """)
    void onlyTheNodesOwnPageMayReadAndNoneMayChangeAnything(
            boolean passes, String method, String query, String host, boolean hasTls, String site, String origin) {
        HttpRequest request =
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), "/v1/messages?" + query);
        request.headers().set("Host", host);
        if (site != null) {
            request.headers().set("Sec-Fetch-Site", site);
        }
        if (origin != null) {
            request.headers().set("Origin", origin);
        }

        assertThat(catchThrowable(() -> WebPages.refuse(request, hasTls)) == null)
                .isEqualTo(passes);
    }
}
