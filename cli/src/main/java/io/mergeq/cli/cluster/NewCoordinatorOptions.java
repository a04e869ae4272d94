package io.mergeq.cli.cluster;

import io.mergeq.api.AddCoordinatorRequest;
import io.mergeq.api.ApiException;
import io.mergeq.api.MembershipDetail;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.HostPort;
import io.mergeq.config.Peer;
import io.mergeq.replication.Membership;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the steps that {@code add-coordinator} and {@code replace-coordinator} share. */
final class NewCoordinatorOptions {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Option(
            names = "--host",
            paramLabel = "HOST",
            converter = Converters.Host.class,
            description = "The new coordinator's host name or IP address. Required unless the cluster is local.")
    private Optional<String> host = Optional.empty();

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            converter = Converters.PositiveInt.class,
            description =
                    "Its HTTP port; gRPC takes the next one. Default: that of the other coordinators, or a free one.")
    private Optional<Integer> basePort = Optional.empty();

    record Result(String name, String host, String directory, MembershipDetail membership) {}

    /** Registers a new coordinator with the running cluster in place of {@code replacedName}, and writes its directory. */
    int addCoordinator(@Nullable String replacedName) throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        try (FileChannel unused = directory.acquireLock()) {
            CoordinatorEditor editor = new CoordinatorEditor(directory);
            if (host.isEmpty() && !editor.isLocalCluster()) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR, "--host is required for a cluster on several machines");
            }
            if (replacedName != null && !editor.isReplaceable(replacedName)) {
                throw new CommandException(
                        ExitStatus.NEGATIVE_RESULT, directory.root() + " has no coordinator " + replacedName);
            }
            List<String> removedNames = Stream.ofNullable(replacedName).toList();
            Peer peer;
            MembershipDetail membership;
            while (true) {
                peer = editor.defineCoordinator(host.orElse(HostPort.LOOPBACK_HOST), basePort, removedNames);
                try {
                    membership = editor.createClient()
                            .getMembership()
                            .addCoordinator(new AddCoordinatorRequest(peer.id(), replacedName));
                    break;
                } catch (ApiException e) {
                    if (!String.valueOf(e.getMessage()).contains(Membership.describeRemovedId(peer.id()))) {
                        throw e;
                    }
                    editor.skipName();
                }
            }
            Path nodeDirectory = editor.addCoordinator(peer, removedNames);
            if (editor.isLocalCluster()) {
                // A worker reads the coordinators' addresses only at its start.
                LocalCluster cluster = LocalCluster.load(directory);
                cluster.restartNodes(cluster.listNodes(NodeRole.WORKER))
                        .forEach(name -> output.getErrorWriter().println("Restarted " + name));
            }
            for (Path file : editor.listTrustFiles(false)) {
                output.getErrorWriter()
                        .printf(
                                "warning: %s is outside the cluster's directory; append the first certificate of %s to it.%n",
                                file, nodeDirectory.resolve("ca.pem"));
            }
            Result result = new Result(peer.id(), peer.httpAddress().host(), nodeDirectory.toString(), membership);
            output.printResult(result, writer -> {
                writer.printf(
                        "Added %s%s. It votes once it has started and caught up.%n",
                        result.name(), replacedName == null ? "" : " and removed " + replacedName);
                printNextSteps(result, editor.isLocalCluster(), directory.root(), writer);
            });
        }
        return ExitStatus.SUCCESS;
    }

    private static void printNextSteps(Result result, boolean local, Path root, PrintWriter writer) {
        if (local) {
            writer.printf("Start it with: mergeq cluster up --data-dir %s%n", root);
            return;
        }
        writer.printf(
                "1. Copy each other coordinator's coordinator.yaml and ca.pem from %s to it. No restart is needed.%n",
                root);
        writer.printf(
                "2. Copy %s to %s, and run in the copy: mergeq coordinator --config coordinator.yaml%n",
                result.directory(), result.host());
        writer.println(
                "3. Give the workers and users their updated configuration and ca.pem. Restart the workers before you remove the last coordinator that they know.");
    }
}
