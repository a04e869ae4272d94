package io.mergeq.cli.cluster;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The processes of a cluster on this machine. */
public final class LocalCluster {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterDirectory directory;
    private final List<LocalNode> nodes;

    private LocalCluster(ClusterDirectory directory, List<LocalNode> nodes) {
        this.directory = directory;
        this.nodes = nodes;
    }

    public static LocalCluster load(ClusterDirectory directory) throws IOException {
        List<LocalNode> nodes = new ArrayList<>();
        for (NodeRole role : NodeRole.values()) {
            for (Path nodeDirectory : directory.listNodeDirectories(role)) {
                nodes.add(LocalNode.load(role, nodeDirectory));
            }
        }
        return fromNodes(directory, nodes);
    }

    static LocalCluster fromNodes(ClusterDirectory directory, List<LocalNode> nodes) {
        Multiset<Path> dataDirectories = HashMultiset.create(Lists.transform(nodes, LocalNode::dataDirectory));
        return new LocalCluster(
                directory,
                nodes.stream()
                        .map(node ->
                                dataDirectories.count(node.dataDirectory()) > 1 ? node.withSharedDataDirectory() : node)
                        .toList());
    }

    /** Starts the nodes that are down, and returns when all are ready. */
    public ClusterReport startNodes(NodeLifetime lifetime) {
        for (LocalNode node : nodes) {
            if (node.sharesDataDirectory()) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR,
                        node.name() + " and another node have the data_directory " + node.dataDirectory()
                                + ", so they cannot run on one machine");
            }
        }
        return new ClusterStarter(nodes, createInspector(), lifetime).startCluster();
    }

    ClusterReport inspectNodes() {
        return createInspector().inspectCluster();
    }

    /** Forgets the restarts that an interrupted command has left to its repetition. */
    void cancelRestarts() throws IOException {
        Files.deleteIfExists(getRestartFile());
        finishReconfiguration();
    }

    /**
     * Restarts those of {@code selected} that are running, one at a time, so that the queue keeps working. A node that an
     * interrupted call has stopped comes first. Returns their names.
     */
    List<String> restartNodes(List<LocalNode> selected) throws IOException {
        String interruptedName = Files.exists(getRestartFile()) ? Files.readString(getRestartFile()) : "";
        List<LocalNode> coordinators = listNodes(NodeRole.COORDINATOR).stream()
                .filter(LocalNode::isRunning)
                .toList();
        List<LocalNode> running = Stream.concat(
                        nodes.stream().filter(node -> node.name().equals(interruptedName)),
                        selected.stream().filter(LocalNode::isRunning))
                .distinct()
                .toList();
        for (LocalNode node : running) {
            PrivateFiles.replaceFile(getRestartFile(), node.name());
            stopNodes(List.of(node));
            new LocalCluster(
                            directory,
                            Stream.concat(coordinators.stream(), Stream.of(node))
                                    .distinct()
                                    .toList())
                    .startNodes(NodeLifetime.DETACHED);
            Files.delete(getRestartFile());
        }
        return running.stream().map(LocalNode::name).toList();
    }

    /** Precedes an edit that running coordinators need a restart for. Their files no longer show that need after an interruption. */
    void beginReconfiguration() throws IOException {
        if (listNodes(NodeRole.COORDINATOR).stream().anyMatch(LocalNode::isRunning)) {
            PrivateFiles.replaceFile(getReconfigurationFile(), "");
        }
    }

    /** Returns whether coordinators ran at {@link #beginReconfiguration}, and have not been restarted. */
    boolean isReconfiguring() {
        return Files.exists(getReconfigurationFile());
    }

    void finishReconfiguration() throws IOException {
        Files.deleteIfExists(getReconfigurationFile());
    }

    private Path getReconfigurationFile() {
        return directory.root().resolve("reconfiguring");
    }

    public List<LocalNode> listAllNodes() {
        return nodes;
    }

    public List<LocalNode> listNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.getRole() == role).toList();
    }

    /** Returns the file that names the node that {@link #restartNodes} is restarting. */
    private Path getRestartFile() {
        return directory.root().resolve("restarting");
    }

    private ClusterInspector createInspector() {
        return new ClusterInspector(nodes, ClientConfig.load(directory.getClientConfigFile()));
    }

    static void stopNodes(List<LocalNode> selected) {
        stopProcesses(() ->
                selected.stream().flatMap(node -> node.findProcess().stream()).toList());
    }

    /** Signals the processes that {@code finder} lists, until it lists none. */
    static void stopProcesses(Supplier<List<ProcessHandle>> finder) {
        if (!signalAndWait(finder, ProcessHandle::destroy) && !signalAndWait(finder, ProcessHandle::destroyForcibly)) {
            throw new CommandException(
                    ExitStatus.UNAVAILABLE, "the processes " + finder.get() + " are still running after SIGKILL");
        }
    }

    private static boolean signalAndWait(Supplier<List<ProcessHandle>> finder, Consumer<ProcessHandle> signal) {
        finder.get().forEach(signal);
        return Polling.waitUntil(() -> finder.get().isEmpty(), STOP_TIMEOUT);
    }
}
