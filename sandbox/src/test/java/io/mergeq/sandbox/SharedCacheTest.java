package io.mergeq.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedCacheTest {
    private final Path directory;
    private final SharedCache cache;

    SharedCacheTest(@TempDir Path directory) {
        this.directory = directory;
        this.cache = new SharedCache(directory, "test");
    }

    @Test
    void runningCommandKeepsItsGenerationAndCannotPublishAfterAnother() throws Exception {
        publishText("first");
        SharedCache.Lease running = cache.openLease();
        publishText("second");

        assertThat(getCachedFile(running)).hasContent("first");
        writeText(running, "outdated");
        running.publishLayer("outdated");
        running.close();

        assertThat(getCachedFile(running)).doesNotExist();
        try (SharedCache.Lease next = cache.openLease()) {
            assertThat(getCachedFile(next)).hasContent("second");
            assertThat(next.findOrigin()).contains("second");
        }
    }

    @Test
    void restartKeepsOnlyWhatWasPublished() throws Exception {
        publishText("published");
        SharedCache.Lease crashed = cache.openLease();
        writeText(crashed, "unpublished");

        try (SharedCache.Lease next = new SharedCache(directory, "test").openLease()) {
            assertThat(getCachedFile(next)).hasContent("published");
            assertThat(crashed.getLayer().directory()).doesNotExist();
        }
    }

    @Test
    void deletedCacheIsCreatedAgain() throws Exception {
        publishText("first");
        FileTrees.deletePaths(LayeredCache.getRootDirectory(directory));

        publishText("second");

        try (SharedCache.Lease next = cache.openLease()) {
            assertThat(getCachedFile(next)).hasContent("second");
        }
    }

    private void publishText(String text) throws Exception {
        try (SharedCache.Lease lease = cache.openLease()) {
            writeText(lease, text);
            lease.publishLayer(text);
        }
    }

    private static void writeText(SharedCache.Lease lease, String text) throws IOException {
        Files.writeString(lease.getLayer().getUpperDirectory().resolve("file"), text);
    }

    private static Path getCachedFile(SharedCache.Lease lease) {
        return lease.getLayer().lowerDirectories().get(0).resolve("file");
    }
}
