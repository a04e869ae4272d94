package io.mergeq.sandbox;

import io.mergeq.config.ConfigException;
import io.mergeq.config.SandboxConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Supplies the command line and the environment that confine a command. Implementations are thread-safe. */
public interface Sandbox {
    /**
     * Returns the sandbox of the node that owns {@code dataDirectory}, after checking that it can run a command.
     *
     * @throws ConfigException if it cannot; the message names the remedy
     */
    static Sandbox open(SandboxConfig config, Path dataDirectory) {
        try {
            return switch (config.type()) {
                case BUBBLEWRAP -> BubblewrapSandbox.open(config, dataDirectory, System.getenv());
                case NONE -> new DisabledSandbox(config);
            };
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConfigException("interrupted while checking the sandbox in " + dataDirectory, e);
        } catch (IOException e) {
            throw new ConfigException("cannot prepare the sandbox in " + dataDirectory + ": " + e, e);
        }
    }

    /** Returns the paths outside the node's data directory to which commands are expected to write. */
    static List<Path> listWritablePaths(SandboxConfig config) {
        if (config.type() == SandboxConfig.Type.BUBBLEWRAP) {
            return config.writablePaths();
        }
        Map<String, String> environment = new DisabledSandbox(config).getEnvironment();
        return List.of(
                Path.of(environment.getOrDefault("HOME", "/")), Path.of(environment.getOrDefault("TMPDIR", "/tmp")));
    }

    /**
     * Returns the words to put before a command so that it also sees the given paths, under the same names. The command
     * starts in the caller's working directory, which must be among them.
     *
     * <p>If the result is not empty, the process that it starts is a supervisor. It exits with the command's status, and
     * every process in the sandbox is killed when it ends, or when the thread that started it ends.
     *
     * @param home the command's home directory, which serves one command only; if absent, it is empty and temporary
     */
    List<String> createCommandPrefix(List<Path> readablePaths, List<Path> writablePaths, Optional<CacheLayer> home)
            throws IOException;

    /**
     * Like {@link #createCommandPrefix}, for a command that may write to {@code directory}. If the result is not empty, the command sees it
     * at {@code mountPoint}, an existing directory that must be the caller's working directory.
     */
    List<String> createRelocatingPrefix(Path directory, Path mountPoint, CacheLayer home) throws IOException;

    /** Searches for the paths to hide, so that a call of {@link #createCommandPrefix} soon afterwards can reuse the result. */
    default void prefetchHiddenPaths() {}

    /** Returns a sandbox of the same type and network that has the paths and variables of {@code additions} instead of its own. */
    Sandbox replaceAdditions(SandboxConfig additions) throws IOException;

    /** Returns false if all commands share the account's home directory. */
    default boolean isolatesHome() {
        return true;
    }

    /** Returns whether the variable {@code HOME} names the {@link CacheLayer} of a command. */
    default boolean isHomeLayered() {
        return false;
    }

    /** Returns the mask for any output of a command that users can read. */
    SecretMask getSecretMask();

    /** Returns the only variables that the command may inherit. */
    Map<String, String> getEnvironment();
}
