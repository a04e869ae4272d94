package io.mergeq.cli.testing;

import io.mergeq.cli.node.ProcessLock;
import io.mergeq.config.Token;
import io.mergeq.config.WorkerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Does what an operator does after the revocation of a worker's token. */
public final class WorkerTokens {
    private WorkerTokens() {}

    /** Kills the worker {@code name} of the local cluster in {@code root}, and writes a new token into its configuration. */
    public static void replaceToken(Path root, String name) throws IOException {
        Path configFile = root.resolve(name).resolve("worker.yaml");
        WorkerConfig config = WorkerConfig.load(configFile, Optional.empty());
        ProcessLock.findOwner(config.dataDirectory()).ifPresent(ProcessHandle::destroyForcibly);
        ProcessCluster.waitUntil(
                name + " to exit",
                () -> ProcessLock.findOwner(config.dataDirectory()).isEmpty());
        CommandProcess.runMergeq("cluster", "add-worker", name, "--data-dir", root)
                .assertSuccess();
        Token token = WorkerConfig.load(root.resolve("workers/" + name + "/worker.yaml"), Optional.empty())
                .token();
        Files.writeString(
                configFile, Files.readString(configFile).replace(config.token().value(), token.value()));
    }
}
