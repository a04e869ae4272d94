package io.mergeq.coordinator.logs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.api.ApiJson;
import io.mergeq.api.BuildTests;
import io.mergeq.core.model.BuildId;
import io.mergeq.protocol.logs.LogCompression;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A read merges the reports of all coordinators, because each upload of a CI is only on the one that received it. */
final class ClusterTestStore implements BuildTestStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterTestStore.class);

    private final LocalLogStore localStore;
    private final CopyReader peers;

    interface CopyReader {
        /** See {@link PeerLogs#readCopies}. */
        List<byte[]> readCopies(BuildFile file, int maxCopyCount) throws IOException;
    }

    ClusterTestStore(LocalLogStore localStore, CopyReader peers) {
        this.localStore = localStore;
        this.peers = peers;
    }

    @Override
    public Optional<BuildTests> findTests(BuildId build) throws IOException {
        List<byte[]> copies =
                new ArrayList<>(localStore.findTests(build).stream().toList());
        try {
            copies.addAll(peers.readCopies(BuildFile.forTests(build), Integer.MAX_VALUE));
        } catch (IOException e) {
            if (copies.isEmpty()) {
                throw e;
            }
        }
        return copies.stream().flatMap(json -> parseTests(build, json).stream()).reduce(BuildTests::mergeResults);
    }

    @Override
    public synchronized void addTests(BuildId build, BuildTests tests) throws IOException {
        BuildTests merged = localStore
                .findTests(build)
                .flatMap(json -> parseTests(build, json))
                .orElse(BuildTests.EMPTY)
                .mergeResults(tests);
        localStore.storeTests(
                build,
                merged.hasFailure(),
                LogCompression.compressLog(ApiJson.formatJson(merged).getBytes(UTF_8))
                        .toByteArray());
    }

    private static Optional<BuildTests> parseTests(BuildId build, byte[] json) {
        try {
            return Optional.ofNullable(ApiJson.MAPPER.readValue(json, BuildTests.class));
        } catch (IOException e) {
            LOGGER.warn("Ignoring an invalid copy of the test reports of build {}: {}", build, e.toString());
            return Optional.empty();
        }
    }
}
