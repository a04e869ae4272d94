package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NotificationsFileTest {
    private static final String URL = "https://127.0.0.1/hidden";
    private static final String SECRET = "whsec_hiddenAAAAAAAAAAAAAAAAAAAAAAAAAA";

    @TempDir
    private Path directory;

    @Test
    void readsFiltersAndShowsNoSecret() throws IOException {
        NotificationsFile.Content content =
                readReceivers("{name: a, url: 'URL', secret: SECRET, events: [change_failed], queues: [tools]}");
        ReceiverConfig receiver = content.findReceiver("a").orElseThrow();

        assertThat(receiver.acceptsEvent(NotificationType.CHANGE_FAILED, "tools"))
                .isTrue();
        assertThat(receiver.acceptsEvent(NotificationType.CHANGE_FAILED, "default"))
                .isFalse();
        assertThat(receiver.acceptsEvent(NotificationType.CHANGE_HELD, "tools")).isFalse();
        assertThat(receiver.acceptsEvent(NotificationType.PROBLEM_BEGAN, "tools"))
                .isFalse();
        assertThat(receiver.acceptsEvent(NotificationType.PROBLEM_BEGAN, null)).isTrue();
        assertThat(receiver.findSigningKey().orElseThrow()).hasSize(24);
        assertThat(content.toString()).doesNotContain("hidden");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {name: a, url: 'URL more hidden'}                    | receivers.url: must be a valid URL
            {name: a, url: 'http://192.0.2.1/hidden'}            | receivers.url: must be an https URL
            {name: a, url: 'https://u:hidden@127.0.0.1/'}        | receivers.url: must have no user name
            {name: a, url: 'URL', secret: hidden}                | receivers.secret: must be whsec_ and
            {name: a, url: 'URL', secret: whsec_hidden}          | receivers.secret: must be whsec_ and
            {name: a, url: 'URL', secret:SECRET}                 | unknown field
            {name: 'URL', url: a}                                | receivers.name: must be
            {name: a, url: 'URL', events: []}                    | receivers.events: must be a list
            {name: a, url: 'URL', events: [failed]}              | must be one of [change_failed,
            {name: a, url: 'URL', queues: ['release/*']}         | receivers.queues: must be the name of one queue
            {name: a, url: 'URL'}, {name: a, url: 'URL'}         | receivers.name: must be unique
            """)
    void errorNamesTheLineAndNoSecret(String receivers, String expectedError) throws IOException {
        assertThat(readReceivers(receivers).error().orElseThrow())
                .contains("notifications.yaml:2: ", expectedError)
                .doesNotContain("hidden");
    }

    private NotificationsFile.Content readReceivers(String receivers) throws IOException {
        Files.writeString(
                directory.resolve(NotificationsFile.FILE_NAME),
                "format: mergeq-notifications/1\nreceivers: ["
                        + receivers.replace("URL", URL).replace("SECRET", SECRET) + "]\n");
        return new NotificationsFile(Optional.of(directory.resolve("coordinator.yaml"))).readContent();
    }
}
