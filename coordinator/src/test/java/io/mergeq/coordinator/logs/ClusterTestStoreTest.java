package io.mergeq.coordinator.logs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.BuildTests;
import io.mergeq.core.model.BuildId;
import io.mergeq.protocol.logs.LogCompression;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterTestStoreTest {
    private static final BuildId RUN = new BuildId(1);
    private static final long MAX_BYTES = 2L * LogDirectory.MIN_CHARGED_BYTES;
    private static final ClusterTestStore.CopyReader UNREACHABLE_PEERS = (file, count) -> {
        throw new IOException("no peer answered");
    };

    @TempDir
    Path directory;

    @Test
    void readMergesTheUploadsOfAllCoordinators() throws IOException {
        LocalLogStore peerFiles = openFiles("peer");
        ClusterTestStore peer = new ClusterTestStore(peerFiles, UNREACHABLE_PEERS);
        ClusterTestStore store = new ClusterTestStore(
                openFiles("own"),
                (file, count) -> List.of(peerFiles.findTests(file.build()).orElseThrow(), new byte[] {'{'}));

        peer.addTests(RUN, createTests("first", BuildTests.TestResult.PASSED));
        peer.addTests(RUN, createTests("second", BuildTests.TestResult.FAILED));
        store.addTests(RUN, createTests("first", BuildTests.TestResult.PASSED));
        store.addTests(RUN, createTests("third", BuildTests.TestResult.SKIPPED));

        assertThat(store.findTests(RUN).orElseThrow().tests())
                .map(BuildTests.Test::name)
                .containsExactly("second", "first", "third");
        assertThat(peer.findTests(RUN).orElseThrow().tests()).hasSize(2);
        assertThatThrownBy(() -> peer.findTests(new BuildId(2))).hasMessage("no peer answered");
    }

    @Test
    void reportsShareTheLimitOfTheLogsAfterARestart() throws IOException {
        new ClusterTestStore(openFiles("own"), UNREACHABLE_PEERS)
                .addTests(RUN, createTests("first", BuildTests.TestResult.FAILED));
        LocalLogStore files = openFiles("own");
        byte[] log = LogCompression.compressLog(new byte[1]).toByteArray();

        files.storeLog(new BuildId(2), true, log);
        assertThat(files.findTests(RUN)).isPresent();
        files.storeLog(new BuildId(3), true, log);
        assertThat(files.findTests(RUN)).isEmpty();
    }

    private LocalLogStore openFiles(String name) throws IOException {
        return new LocalLogStore(directory.resolve(name), MAX_BYTES, MAX_BYTES);
    }

    private static BuildTests createTests(String name, BuildTests.TestResult result) {
        return new BuildTests(List.of(), List.of(new BuildTests.Test(null, name, result, 0, null)), 0, null);
    }
}
