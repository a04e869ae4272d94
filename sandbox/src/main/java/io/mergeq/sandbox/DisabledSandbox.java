package io.mergeq.sandbox;

import io.mergeq.config.SandboxConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Runs commands with all the access of the node's account. It only filters their environment. */
record DisabledSandbox(SandboxConfig config) implements Sandbox {
    @Override
    public List<String> createCommandPrefix(List<Path> readablePaths, List<Path> writablePaths) {
        return List.of();
    }

    @Override
    public Map<String, String> getEnvironment() {
        return CommandEnvironment.createVariables(System.getenv(), Map.of(), config.variables());
    }
}
