package io.mergeq.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorNodeTest {
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void failsToStartIfHistoryCannotBeOpened(@TempDir Path dataDirectory) throws IOException {
        CoordinatorConfig config = ClusterDefinition.createOnFreePorts(1, 1).createCoordinatorConfig(0, dataDirectory);
        Files.createFile(dataDirectory.resolve("history"));

        assertThatThrownBy(() -> CoordinatorNode.start(config)).hasMessageContaining("cannot open the history");
    }
}
