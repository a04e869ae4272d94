package io.mergeq.cli.client;

import io.mergeq.api.ApiException;
import io.mergeq.api.CoordinatorList;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.CommandException;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ConfigException;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Repeats requests through any outage, for a command that may outlive the coordinators that it knew at its start. After a
 * failure it also tries those of the current configuration file, and those that the cluster last named.
 */
final class ReconnectingClient {
    private static final Duration MEMBERSHIP_READ_INTERVAL = Duration.ofSeconds(5);

    private final Supplier<ClientConfig> configLoader;
    private final Consumer<String> errorReporter;
    private ClientConfig config;
    private QueueClient client;
    private List<String> memberUrls = List.of();
    private long nextMembershipReadNs = System.nanoTime();

    ReconnectingClient(Supplier<ClientConfig> configLoader, Consumer<String> errorReporter) {
        this.configLoader = configLoader;
        this.errorReporter = errorReporter;
        this.config = configLoader.get();
        this.client = new QueueClient(config);
    }

    <T> T sendRequest(Function<QueueClient, T> request) {
        while (true) {
            try {
                T response = request.apply(client);
                readDueMembership();
                return response;
            } catch (ApiException e) {
                if (!e.getCode().isRetryable() || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                errorReporter.accept("retrying: " + e.getMessage());
                replaceClient();
            }
        }
    }

    private void readDueMembership() {
        if (System.nanoTime() - nextMembershipReadNs < 0) {
            return;
        }
        try {
            memberUrls = client.listCoordinators().coordinators().stream()
                    .map(CoordinatorList.Coordinator::url)
                    .flatMap(Stream::ofNullable)
                    .toList();
        } catch (ApiException e) {
            // The earlier list stays, and the next request reports an outage.
        }
        nextMembershipReadNs = System.nanoTime() + MEMBERSHIP_READ_INTERVAL.toNanos();
    }

    private void replaceClient() {
        try {
            config = configLoader.get();
        } catch (ConfigException | CommandException e) {
            // The file may be in the middle of an edit, so the earlier configuration stays.
        }
        Set<URI> urls = new LinkedHashSet<>(config.urls());
        // A client that uses TLS must not send its token without it.
        memberUrls.stream()
                .filter(url -> url.startsWith(config.urls().get(0).getScheme() + "://"))
                .map(URI::create)
                .forEach(urls::add);
        client = new QueueClient(new ClientConfig(List.copyOf(urls), config.token(), config.tls()));
    }
}
