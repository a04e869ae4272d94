package io.mergeq.sandbox;

import io.mergeq.config.SandboxConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs commands with all the access of the node's account. It only filters their environment. */
record DisabledSandbox(SandboxConfig config) implements Sandbox {
    @Override
    public List<String> createCommandPrefix(
            List<Path> readablePaths, List<Path> writablePaths, Optional<CacheLayer> home) {
        return List.of();
    }

    @Override
    public List<String> createRelocatingPrefix(Path directory, Path mountPoint, CacheLayer home) {
        return List.of();
    }

    @Override
    public Sandbox replaceAdditions(SandboxConfig additions) {
        return new DisabledSandbox(config.withAdditions(additions));
    }

    @Override
    public boolean isolatesHome() {
        return false;
    }

    @Override
    public SecretMask getSecretMask() {
        return new SecretMask(config.variables(), getEnvironment());
    }

    @Override
    public Map<String, String> getEnvironment() {
        return CommandEnvironment.createVariables(System.getenv(), Map.of(), config.variables());
    }
}
