package io.weft.node.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;

/**
 * A browser lends any page its place in the network and its sign-in. So no page may use the API, except that the node's own may read.
 * The browser says whose request it is in headers that no page can set or take off.
 */
final class WebPages {
    private static final String SITE = "sec-fetch-site";

    private WebPages() {}

    static void refuse(HttpRequest request, boolean hasTls) {
        HttpHeaders headers = request.headers();
        boolean isFromPage = headers.contains(HttpHeaderNames.ORIGIN)
                || !headers.get(SITE, "none").equals("none");
        if (isFromPage && !(isFromOwnPage(request, hasTls) && onlyReads(request))) {
            throw Problem.DENIED.because("web pages may not use this API: call it from your server");
        }
    }

    /** Any web site can point its own name at a node. A certificate rules that out, and so does an address in place of a name. */
    static boolean namesThisMachine(HttpRequest request) {
        String host = request.headers().get(HttpHeaderNames.HOST, "localhost").replaceFirst(":\\d+$", "");
        return host.equalsIgnoreCase("localhost")
                || NetUtil.isValidIpV4Address(host)
                || NetUtil.isValidIpV6Address(host);
    }

    private static boolean isFromOwnPage(HttpRequest request, boolean hasTls) {
        return "same-origin".equals(request.headers().get(SITE))
                && !request.headers().contains(HttpHeaderNames.ORIGIN)
                && (hasTls || namesThisMachine(request));
    }

    /** A read with a group would take keys from its members. */
    private static boolean onlyReads(HttpRequest request) {
        return request.method().equals(HttpMethod.GET)
                && new Query(request.uri()).all("group").isEmpty();
    }
}
