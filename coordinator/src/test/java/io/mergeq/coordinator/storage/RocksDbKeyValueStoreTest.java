package io.mergeq.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksDbKeyValueStoreTest {
    @Test
    void repeatsACheckpointThatFailsAndLeavesItsFiles(@TempDir Path directory) throws IOException {
        byte[] key = {1};
        try (RocksDbKeyValueStore store = new RocksDbKeyValueStore(directory.resolve("history"), error -> {}) {
            private int attemptCount;

            @Override
            void stageCheckpoint() throws IOException {
                super.stageCheckpoint();
                if (++attemptCount == 1) {
                    throw new StorageException("the manifest does not exist");
                }
            }
        }) {
            store.putRows(List.of(Map.entry(key, key)));

            List<Path> files = store.saveCheckpoint(Files.createDirectory(directory.resolve("snapshot")));

            store.deleteKey(key);
            store.restoreCheckpoint(files);
            assertThat(store.findValue(key)).isEqualTo(key);
        }
    }
}
