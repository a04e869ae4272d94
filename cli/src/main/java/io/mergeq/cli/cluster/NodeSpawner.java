package io.mergeq.cli.cluster;

import com.google.common.collect.ImmutableList;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.node.NodeRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts a node through the launcher script, which chooses its JVM flags. */
public final class NodeSpawner {
    /** Keeps the terminal's signals from the node: in a new session, or without setsid (macOS) by ignoring them. */
    private static final String DETACH_SCRIPT =
            "command -v setsid >/dev/null && exec setsid \"$@\"; trap '' HUP INT; exec \"$@\"";

    private NodeSpawner() {}

    public static Process spawnNode(LocalNode node, NodeLifetime lifetime) throws IOException {
        String launcher = System.getProperty("mergeq.launcher");
        if (launcher == null) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "nodes can only be started through the mergeq script, which sets mergeq.launcher");
        }
        ProcessBuilder builder = new ProcessBuilder(ImmutableList.<String>builder()
                        .add("sh", "-c", DETACH_SCRIPT, "sh", launcher)
                        .addAll(listNodeArguments(node.getRole(), node.directory()))
                        .add("--log-file", node.getLogFile().toString())
                        .build())
                .directory(node.directory().toFile())
                .redirectErrorStream(true)
                .redirectOutput(node.getConsoleFile().toFile());
        if (lifetime == NodeLifetime.OWNED) {
            builder.environment()
                    .put(
                            NodeRunner.OWNER_PID_VARIABLE,
                            Long.toString(ProcessHandle.current().pid()));
        }
        Process process = builder.start();
        process.getOutputStream().close();
        return process;
    }

    static List<String> listNodeArguments(NodeRole role, Path nodeDirectory) {
        return List.of(
                role.toString(), "--config", role.getConfigFile(nodeDirectory).toString());
    }
}
