package io.mergeq.coordinator.jobs;

import com.google.common.base.Ascii;
import io.mergeq.config.ClientTls;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.Token;
import io.mergeq.core.ledger.BuildId;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends the operator's POST request. No placeholder's value needs escaping in JSON or in a form. */
final class HttpLauncher implements Launcher {
    private static final int MAX_ERROR_LENGTH = 500;

    private final LauncherConfig.HttpPost post;
    private final String labels;
    private final HttpClient client;

    HttpLauncher(LauncherConfig.HttpPost post, String labels) {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        post.tls().map(ClientTls::createSslContext).ifPresent(builder::sslContext);
        this.post = post;
        this.labels = labels;
        this.client = builder.build();
    }

    @Override
    public void launchJob(Token ticket, BuildId build) throws IOException, InterruptedException {
        String body = post.body()
                .replace(LauncherConfig.TICKET_PLACEHOLDER, ticket.value())
                .replace("${build}", build.toString())
                .replace("${labels}", labels);
        HttpRequest.Builder request =
                HttpRequest.newBuilder(post.url()).POST(HttpRequest.BodyPublishers.ofString(body));
        post.headers().forEach(header -> request.header(header.getKey(), header.getValue()));
        // A request's own timeout would not cover the response's body.
        Future<HttpResponse<String>> call = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
        try {
            HttpResponse<String> response = call.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            if (response.statusCode() / 100 != 2 && !isAlreadyQueued(response)) {
                throw new IOException(post + " returned status " + response.statusCode() + ": "
                        + Ascii.truncate(response.body().strip(), MAX_ERROR_LENGTH, "..."));
            }
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException(post + " failed: " + Objects.requireNonNullElse(e.getCause(), e), e);
        } finally {
            call.cancel(true);
        }
    }

    /** Jenkins answers a repeated launch with the address of its queue item. Another redirection may lead to a login page. */
    private static boolean isAlreadyQueued(HttpResponse<?> response) {
        return response.statusCode() == HttpURLConnection.HTTP_SEE_OTHER
                && response.headers().firstValue("Location").orElse("").contains("/queue/item/");
    }
}
