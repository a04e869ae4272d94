package io.mergeq.cli.testing;

import static org.awaitility.Awaitility.await;

import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.cluster.ClusterReport;
import io.mergeq.cli.cluster.NodeReport;
import io.mergeq.cli.node.ProcessLock;
import io.mergeq.config.ClientConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** A cluster of real processes on free ports, driven through the command line. Nodes are named {@code coordinator-N} and {@code worker-N}. */
public final class ProcessCluster implements AutoCloseable {
    private final ClusterDirectory directory;
    private List<NodeReport> nodes = List.of();

    private ProcessCluster(Path root) {
        this.directory = new ClusterDirectory(root);
    }

    /** Runs {@code mergeq cluster up} on {@code root}, which may already hold configuration files. */
    public static ProcessCluster start(Path root, Object... flags) {
        ProcessCluster cluster = new ProcessCluster(root);
        try {
            cluster.nodes = cluster.runClusterCommand("up", flags);
        } catch (AssertionError e) {
            CommandProcess.runMergeq("cluster", "down", "--data-dir", root);
            throw e;
        }
        return cluster;
    }

    public static void waitUntil(String description, Callable<Boolean> condition) {
        await(description)
                .atMost(CommandProcess.TIMEOUT)
                .pollInterval(Duration.ofMillis(25))
                .until(condition);
    }

    /** Runs a client command as the administrator. */
    public CommandResult runCommand(Object... arguments) {
        return CommandProcess.startMergeq(
                        Map.of("MERGEQ_CONFIG", directory.getClientConfigFile().toString()), arguments)
                .waitForResult();
    }

    /** Creates an administrator's client that keeps retrying through failovers. */
    public QueueClient createClient() {
        return new QueueClient(ClientConfig.load(directory.getClientConfigFile()), CommandProcess.TIMEOUT);
    }

    public List<NodeReport> listNodes() {
        return runClusterCommand("status");
    }

    /** Waits until exactly one coordinator claims to lead, and returns its name. */
    public String findLeader() {
        return await("one leader")
                .atMost(CommandProcess.TIMEOUT)
                .until(() -> listNodes().stream().filter(NodeReport::leader).toList(), leaders -> leaders.size() == 1)
                .get(0)
                .name();
    }

    public Path getDataDirectory(String name) {
        return Path.of(nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow()
                .dataDir());
    }

    public void killNode(String name) {
        killNodes(List.of(name));
    }

    public void killAllNodes() {
        killNodes(nodes.stream().map(NodeReport::name).toList());
    }

    public void pauseNode(String name) {
        CommandProcess.sendSignal("STOP", findProcess(name).orElseThrow().pid());
    }

    public void resumeNode(String name) {
        CommandProcess.sendSignal("CONT", findProcess(name).orElseThrow().pid());
    }

    /** Starts every node that is down, and waits until the cluster is ready. */
    public void restartStoppedNodes() {
        nodes = runClusterCommand("up");
    }

    /** Stops every node cleanly, and returns their states afterwards. */
    public List<NodeReport> stopAllNodes() {
        return runClusterCommand("down");
    }

    @Override
    public void close() {
        killAllNodes();
    }

    private void killNodes(List<String> names) {
        names.forEach(name -> findProcess(name).ifPresent(ProcessHandle::destroyForcibly));
        waitUntil(
                names + " to exit",
                () -> names.stream().allMatch(name -> findProcess(name).isEmpty()));
    }

    private Optional<ProcessHandle> findProcess(String name) {
        return ProcessLock.findOwner(getDataDirectory(name));
    }

    private List<NodeReport> runClusterCommand(String subcommand, Object... flags) {
        Stream<Object> arguments = Stream.of("cluster", subcommand, "--json", "--data-dir", directory.root());
        return CommandProcess.runMergeq(
                        Stream.concat(arguments, Arrays.stream(flags)).toArray())
                .assertSuccess()
                .parseJson(ClusterReport.class)
                .nodes();
    }
}
