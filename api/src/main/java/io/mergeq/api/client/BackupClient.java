package io.mergeq.api.client;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.config.ClientConfig;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.StringJoiner;

/** Downloads a backup from the first coordinator that delivers an intact one. */
public final class BackupClient {
    /** A coordinator verifies its history before it sends the first byte. */
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    private final ClientConfig config;

    /** Checks a downloaded file, and describes it. */
    public interface Verifier<T> {
        T verifyFile(Path file) throws IOException;
    }

    public BackupClient(ClientConfig config) {
        this.config = config;
    }

    /** Overwrites {@code file} with a backup that {@code verifier} accepts, and returns the verifier's result. */
    public <T> T downloadBackup(Path file, Verifier<T> verifier) {
        QueueClient client = new QueueClient(config);
        // Waits through an election.
        client.getQueueSummary();
        StringJoiner failures = new StringJoiner("; ", "no coordinator delivered a backup (", ")");
        for (URI coordinator : config.urls()) {
            try {
                // Skips a paused coordinator without waiting for the read timeout.
                client.getNodeStatus(coordinator);
                downloadFile(coordinator, file);
                return verifier.verifyFile(file);
            } catch (IOException | ApiException e) {
                if (e instanceof ApiException refusal && refusal.getCode() == ErrorCode.PERMISSION_DENIED) {
                    throw refusal;
                }
                failures.add(coordinator + ": " + e.getMessage());
            }
        }
        throw new ApiException(ErrorCode.UNAVAILABLE, failures.toString());
    }

    private void downloadFile(URI coordinator, Path file) throws IOException {
        HttpURLConnection connection = HttpTransport.create(config)
                .openConnection(
                        coordinator,
                        new ApiRequest("GET", "/v1/backup", null, READ_TIMEOUT),
                        Math.toIntExact(READ_TIMEOUT.plus(CONNECT_TIMEOUT).toMillis()));
        if (connection.getResponseCode() >= HttpURLConnection.HTTP_MULT_CHOICE) {
            throw HttpTransport.Response.readFrom(connection).parseError();
        }
        try (InputStream input = connection.getInputStream();
                OutputStream output = Files.newOutputStream(file)) {
            input.transferTo(output);
        }
    }
}
