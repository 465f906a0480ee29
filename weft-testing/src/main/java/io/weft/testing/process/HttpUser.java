package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.weft.cli.local.LocalNode;
import io.weft.protocol.net.netty.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.time.Duration;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;

/** Calls the HTTP API of one node of a local cluster. */
public final class HttpUser {
    private final InetSocketAddress node;
    private final String url;
    private final String token;
    private final SocketFactory sockets;
    private final HttpClient client;

    /** The token is empty for a cluster without security. */
    public HttpUser(LocalNode at, String token) throws IOException {
        SSLContext tls;
        try {
            tls = SSLContext.getInstance("TLS");
            tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
        this.token = token;
        node = Addresses.resolve(Addresses.parse(at.address()));
        url = (token.isEmpty() ? "http://" : "https://") + at.address() + "/v1/messages?";
        sockets = token.isEmpty() ? SocketFactory.getDefault() : tls.getSocketFactory();
        client = HttpClient.newBuilder().sslContext(tls).build();
    }

    /** @param headers names and values in turn */
    public HttpResponse<String> post(String query, String body, String... headers) {
        return post(query, BodyPublishers.ofString(body), headers);
    }

    HttpResponse<String> post(String query, HttpRequest.BodyPublisher body, String... headers) {
        HttpRequest.Builder request = request(query).POST(body);
        return client.sendAsync(
                        (headers.length == 0 ? request : request.headers(headers)).build(), BodyHandlers.ofString())
                .join();
    }

    /** For a path beside that of messages. */
    public HttpResponse<String> postTo(String path, String body) {
        HttpRequest.Builder request = request("").uri(URI.create(url).resolve(path));
        return client.sendAsync(request.POST(BodyPublishers.ofString(body)).build(), BodyHandlers.ofString())
                .join();
    }

    public HttpResponse<String> get(String query) {
        return get(query, BodyHandlers.ofString());
    }

    <T> HttpResponse<T> get(String query, HttpResponse.BodyHandler<T> handler) {
        return client.sendAsync(request(query).build(), handler).join();
    }

    /** What this user is shown at a path beside the API, such as {@code /metrics}. */
    public String page(String path) {
        return client.sendAsync(request("").uri(URI.create(url).resolve(path)).build(), BodyHandlers.ofString())
                .join()
                .body();
    }

    public Socket connect() throws IOException {
        Socket socket = sockets.createSocket(node.getAddress(), node.getPort());
        socket.setSoTimeout(60_000);
        return socket;
    }

    /** Sends a request's head, and leaves the rest to the caller. */
    public Socket begin(String method, String query, String header) throws IOException {
        Socket socket = connect();
        String head = String.join(
                "\r\n",
                method + " /v1/messages?" + query + " HTTP/1.1",
                "Authorization: Bearer " + token,
                header,
                "",
                "");
        socket.getOutputStream().write(head.getBytes(UTF_8));
        return socket;
    }

    private HttpRequest.Builder request(String query) {
        return HttpRequest.newBuilder(URI.create(url + query))
                .timeout(Duration.ofSeconds(90))
                .header("Authorization", "Bearer " + token);
    }
}
