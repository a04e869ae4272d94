package io.mergeq.benchmarks.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergeq.api.ApiJson;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.ClusterReport;
import io.mergeq.cli.cluster.NodeReport;
import io.mergeq.config.ClientConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A new cluster of three coordinator processes with the default settings, which ends with this process at the latest. */
final class BenchmarkCluster implements Closeable {
    private final LaunchOptions options;
    private final Path directory;

    private BenchmarkCluster(LaunchOptions options) throws IOException {
        this.options = options;
        this.directory = options.outputDirectory == null
                ? Files.createTempDirectory("mergeq-benchmark-")
                : Files.createTempDirectory(Files.createDirectories(options.outputDirectory), "cluster-");
    }

    static BenchmarkCluster start(LaunchOptions options, int workerCount, int budget, String... flags)
            throws IOException {
        BenchmarkCluster cluster = new BenchmarkCluster(options);
        List<String> arguments = new ArrayList<>(List.of(
                "cluster", "up", "--data-dir=" + cluster.directory, "--workers=" + workerCount, "--budget=" + budget));
        arguments.addAll(List.of(flags));
        options.basePort.ifPresent(port -> arguments.add("--base-port=" + port));
        options.policy.ifPresent(policy -> arguments.add("--policy=" + policy));
        cluster.runCommand(arguments.toArray(String[]::new));
        return cluster;
    }

    Path getDirectory() {
        return directory;
    }

    ClientConfig loadClientConfig() {
        return ClientConfig.load(directory.resolve("client.yaml"));
    }

    /** Returns one client for each coordinator, which uses no other. */
    List<QueueClient> createClients() {
        return createClients(QueueClient.DEFAULT_RETRY_TIMEOUT);
    }

    List<QueueClient> createClients(Duration retryTimeout) {
        ClientConfig config = loadClientConfig();
        return config.urls().stream()
                .map(url -> new QueueClient(new ClientConfig(List.of(url), config.token(), config.tls()), retryTimeout))
                .toList();
    }

    List<NodeReport> listNodes() throws IOException {
        return ApiJson.MAPPER
                .readValue(runCommand("cluster", "status", "--json", "--data-dir=" + directory), ClusterReport.class)
                .nodes();
    }

    /** Runs the launcher and returns its standard output. Any exit status but 0 is an error. */
    String runCommand(String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        options.launcher.toAbsolutePath().toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.command().addAll(List.of(arguments));
        builder.environment()
                .put("MERGEQ_OWNER_PID", Long.toString(ProcessHandle.current().pid()));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(builder.command() + " exited with status " + process.exitValue() + ": " + output);
        }
        return output;
    }

    @Override
    public void close() throws IOException {
        runCommand("cluster", "down", "--data-dir=" + directory);
        if (options.outputDirectory == null) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
