package io.mergeq.faults;

import io.mergeq.api.ApiException;
import io.mergeq.api.NodeStatus;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.cluster.LocalCluster;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeLifetime;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.cli.cluster.NodeSpawner;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.CoordinatorConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A local cluster whose processes and links can fail. Different threads may act on different nodes at once. */
public final class FaultCluster implements Closeable {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(100);

    private final ClientConfig clientConfig;
    private final QueueClient client;
    private final LocalCluster cluster;
    private final ProxyNetwork network;
    /** A paused node would not notice that its owner has ended. */
    private final Thread shutdownHook = new Thread(this::killAllNodes, "fault-cleanup");

    private FaultCluster(ClusterDirectory directory, int firstProxyPort) throws IOException {
        this.clientConfig = ClientConfig.load(directory.getClientConfigFile());
        this.client = new QueueClient(clientConfig);
        this.cluster = LocalCluster.load(directory);
        this.network = new ProxyNetwork(firstProxyPort);
    }

    /** Returns the number of consecutive ports that the proxies of such a cluster need. */
    public static int countProxyPorts(int coordinatorCount, int workerCount) {
        return coordinatorCount * (coordinatorCount - 1 + workerCount);
    }

    /** Routes the new cluster in {@code directory} through proxies, starts it, and returns when it is ready. */
    public static FaultCluster start(ClusterDirectory directory, int firstProxyPort) throws IOException {
        FaultCluster started = new FaultCluster(directory, firstProxyPort);
        Runtime.getRuntime().addShutdownHook(started.shutdownHook);
        try {
            for (LocalNode node : started.listAllNodes()) {
                started.network.routeNode(node, started.getCoordinatorConfig().peers());
            }
            started.cluster.startNodes(NodeLifetime.OWNED);
            return started;
        } catch (IOException | RuntimeException e) {
            started.close();
            throw e;
        }
    }

    public ClientConfig getClientConfig() {
        return clientConfig;
    }

    CoordinatorConfig getCoordinatorConfig() {
        return listNodes(NodeRole.COORDINATOR).get(0).coordinator().orElseThrow();
    }

    ProxyNetwork getNetwork() {
        return network;
    }

    public List<LocalNode> listNodes(NodeRole role) {
        return cluster.listNodes(role);
    }

    List<LocalNode> listAllNodes() {
        return cluster.listAllNodes();
    }

    /**
     * Waits until every coordinator is ready and one leads, and returns it. A coordinator that has exited is an error
     * unless it is in {@code supervisedNodes}, which are started again.
     */
    public LocalNode awaitLeader(LocalNode... supervisedNodes) {
        List<LocalNode> coordinators = listNodes(NodeRole.COORDINATOR);
        List<LocalNode> leaders = new ArrayList<>();
        waitUntil("the coordinators to be ready", () -> {
            Stream.of(supervisedNodes).filter(node -> !node.isRunning()).forEach(this::startNode);
            coordinators.stream()
                    .filter(node -> !List.of(supervisedNodes).contains(node))
                    .forEach(FaultCluster::requireRunning);
            leaders.clear();
            coordinators.stream()
                    .filter(node -> hasStatus(node, NodeStatus::leader))
                    .forEach(leaders::add);
            return leaders.size() == 1 && coordinators.stream().allMatch(node -> hasStatus(node, NodeStatus::ready));
        });
        return leaders.get(0);
    }

    boolean hasStatus(LocalNode coordinator, Predicate<NodeStatus> condition) {
        try {
            return coordinator.isRunning()
                    && condition.test(client.getNodeStatus(coordinator.findUrl().orElseThrow()));
        } catch (ApiException e) {
            return false;
        }
    }

    /** Returns once the new process has locked its data directory or exited. */
    public void startNode(LocalNode node) {
        try {
            Process process = NodeSpawner.spawnNode(node, NodeLifetime.OWNED);
            waitUntil(node.name() + " to start", () -> node.isRunning() || !process.isAlive());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends {@code signal}, which is {@code KILL} or {@code TERM}, and waits until the nodes have exited. */
    public void stopNodes(List<LocalNode> nodes, String signal) {
        List<ProcessHandle> processes =
                nodes.stream().flatMap(node -> node.findProcess().stream()).toList();
        signalNodes(nodes, signal);
        waitUntil("nodes to exit after SIG" + signal, () -> processes.stream().noneMatch(ProcessHandle::isAlive));
    }

    /** Sends a signal, such as {@code STOP}, to those of {@code nodes} that run. */
    public void signalNodes(List<LocalNode> nodes, String signal) {
        String pids = nodes.stream()
                .flatMap(node -> node.findProcess().stream())
                .map(process -> " " + process.pid())
                .collect(Collectors.joining());
        runProgram("sh", "-c", "kill -s " + signal + pids);
    }

    @Override
    public void close() throws IOException {
        killAllNodes();
        network.close();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    /** Returns whether the program exists and exited with status 0. */
    static boolean runProgram(String... command) {
        try {
            return new ProcessBuilder(command)
                            .redirectErrorStream(true)
                            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                            .start()
                            .onExit()
                            .join()
                            .exitValue()
                    == 0;
        } catch (IOException e) {
            return false;
        }
    }

    static void requireRunning(LocalNode node) {
        if (!node.isRunning()) {
            throw new CommandException(
                    ExitStatus.NEGATIVE_RESULT, node.name() + " exited unexpectedly; see " + node.getConsoleFile());
        }
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        Polling.requireCondition(description, condition, RECOVERY_TIMEOUT);
    }

    private void killAllNodes() {
        stopNodes(listAllNodes(), "KILL");
    }
}
