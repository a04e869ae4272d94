package io.mergeq.cli;

import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.Values;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --config} option of commands that call the HTTP API. */
public final class ClientOptions {
    /** The name of the administrator's client configuration in a cluster's directory. */
    public static final String CONFIG_FILE_NAME = "client.yaml";

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description =
                    "Client configuration. Default: MERGEQ_CONFIG, else that of the local cluster or of 'mergeq login'.")
    private @Nullable Path configFile;

    private @Nullable ClientConfig loadedConfig;

    public ClientConfig loadConfig() {
        Path file = Objects.requireNonNullElseGet(configFile, ClientOptions::getDefaultConfigFile);
        // A pipe can be read only once.
        if (loadedConfig == null || Files.isRegularFile(file)) {
            loadedConfig = ClientConfig.load(file);
        }
        return loadedConfig;
    }

    public QueueClient createClient() {
        return new QueueClient(loadConfig());
    }

    /** Returns the directory of the local cluster: {@code .mergeq} in the checkout, or else in the user's home directory. */
    public static Path getDefaultClusterDirectory() {
        String checkout = System.getProperty("mergeq.checkout");
        return checkout == null ? Values.parsePath("~/.mergeq", Path.of("")) : Path.of(checkout, ".mergeq");
    }

    /** Returns the file that {@code MERGEQ_CONFIG} names, or else that of the local cluster or of a sign-in. */
    public static Path getDefaultConfigFile() {
        String environmentValue = System.getenv("MERGEQ_CONFIG");
        if (environmentValue != null && !environmentValue.isEmpty()) {
            return Path.of(environmentValue);
        }
        Path localFile = getDefaultClusterDirectory().resolve(CONFIG_FILE_NAME);
        return Stream.of(localFile, getLoginConfigFile())
                .filter(Files::exists)
                .findFirst()
                .orElseThrow(
                        () -> new CommandException(
                                ExitStatus.UNAVAILABLE,
                                "no local cluster: run 'mergeq cluster up' or 'mergeq login', or name a client configuration with --config or MERGEQ_CONFIG"));
    }

    /** Returns the file that {@code mergeq login} writes. */
    public static Path getLoginConfigFile() {
        return Values.parsePath("~/.config/mergeq/" + CONFIG_FILE_NAME, Path.of(""));
    }
}
