package io.mergeq.coordinator.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationFileTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "{}", "{\"expires_at_ms\":{\"a\":"})
    void damagedFileIsEmptyOnlyIfPeersHoldCopies(String content, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("revoked-sessions-v1.json"), content);

        assertThat(new RevocationFile(directory, InstantSource.system(), true).getEntries())
                .isEmpty();
        assertThatThrownBy(() -> new RevocationFile(directory, InstantSource.system(), false))
                .hasMessageContaining(file + " is damaged");
    }
}
