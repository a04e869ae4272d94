package io.mergeq.coordinator.jobs;

import io.mergeq.codehost.HttpTemplateClient;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.Token;
import io.mergeq.core.model.BuildId;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse;
import java.util.Map;

/** Sends the operator's POST request. No placeholder's value needs escaping in JSON or in a form. */
final class HttpLauncher implements Launcher {
    private final HttpTemplateClient client;
    private final String labels;

    HttpLauncher(LauncherConfig.HttpPost post, String labels) {
        this.client = new HttpTemplateClient(post.toTemplate(), TIMEOUT);
        this.labels = labels;
    }

    @Override
    public void launchJob(Token ticket, BuildId build) throws IOException, InterruptedException {
        client.sendRequest(
                Map.of("ticket", ticket.value(), "build", build.toString(), "labels", labels),
                HttpLauncher::isAlreadyQueued);
    }

    /** Jenkins answers a repeated launch with the address of its queue item. Another redirection may lead to a login page. */
    private static boolean isAlreadyQueued(HttpResponse<?> response) {
        return response.statusCode() == HttpURLConnection.HTTP_SEE_OTHER
                && response.headers().firstValue("Location").orElse("").contains("/queue/item/");
    }
}
