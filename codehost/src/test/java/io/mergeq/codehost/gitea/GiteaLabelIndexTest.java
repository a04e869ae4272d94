package io.mergeq.codehost.gitea;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.Token;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GiteaLabelIndexTest {
    private static final String OLD_TIME = "2020-01-01T00:00:00Z";
    private static final String LABELLED_ISSUES =
            "[{'number':7,'state':'open','labels':[{'name':'mergeq'}],'updated_at':'" + OLD_TIME + "'}]";

    private final AtomicInteger fullScanCount = new AtomicInteger();
    private volatile String labelledIssues = "[]";
    private volatile String updatedIssues = "[]";
    private HttpServer server;
    private GiteaLabelIndex index;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answerRequest);
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        Token token = Token.generate();
        CodeHostConfig config = new CodeHostConfig(
                CodeHostConfig.Type.GITEA,
                url,
                "acme/shop",
                CodeHostConfig.DEFAULT_LABEL,
                url,
                token,
                Duration.ofSeconds(10),
                new CodeHostCredentials.AccessToken(token),
                Optional.empty(),
                CodeHostConfig.Mode.LIVE);
        index = new GiteaLabelIndex(new GiteaApi(config, token), config.label());
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void findsALabelThatARestoreBroughtBackWithAnOldTime() {
        assertThat(index.listVersions()).isEmpty();
        labelledIssues = LABELLED_ISSUES;

        pollUntilBeforeFullScan();

        assertThat(index.listVersions()).containsEntry(7L, OLD_TIME);
        assertThat(fullScanCount).hasValue(2);
    }

    @Test
    void pollWithAFullScanStillNoticesARemovedLabel() {
        labelledIssues = LABELLED_ISSUES;
        assertThat(index.listVersions()).containsKey(7L);
        pollUntilBeforeFullScan();

        labelledIssues = "[]";
        updatedIssues = LABELLED_ISSUES.replace("mergeq", "other");

        assertThat(index.listVersions()).isEmpty();
    }

    private void pollUntilBeforeFullScan() {
        for (int poll = 1; poll < GiteaLabelIndex.POLLS_PER_SCANNED_PAGE; poll++) {
            index.listVersions();
        }
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        String uri = exchange.getRequestURI().toString();
        String body = "{'max_response_items':50,'default_branch':'main'}";
        if (uri.contains("labels=")) {
            fullScanCount.incrementAndGet();
            body = labelledIssues;
        } else if (uri.contains("since=")) {
            body = updatedIssues;
        }
        byte[] bytes = body.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        exchange.getResponseHeaders().set("X-Total-Count", body.equals("[]") ? "0" : "1");
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }
}
