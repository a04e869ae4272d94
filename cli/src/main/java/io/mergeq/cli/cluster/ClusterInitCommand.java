package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Peer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq cluster init}. */
@Command(name = "init", description = "Generate configuration, credentials and certificates for several machines.")
final class ClusterInitCommand implements Callable<Integer> {
    @Option(names = "--data-dir", paramLabel = "DIR", required = true, description = "Where to write the files.")
    private Path root = Path.of("");

    @Mixin
    private ClusterOptions options = new ClusterOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Option(
            names = "--slots",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "Builds at once on each worker. Default: ${DEFAULT-VALUE}.")
    private int workerSlots = 1;

    @Parameters(
            paramLabel = "HOST",
            arity = "1..*",
            converter = Converters.Host.class,
            description = "The host name or IP address of each coordinator: 1, 3 or 5.")
    private List<String> hosts = new ArrayList<>();

    record NodeFiles(String host, String directory, String command) {
        static NodeFiles create(String host, NodeRole role, Path directory) {
            return new NodeFiles(
                    host, directory.toString(), "mergeq " + role + " --config " + role.getConfigFile(Path.of("")));
        }
    }

    record Result(List<NodeFiles> nodes, String clientConfig) {}

    @Override
    public Integer call() throws IOException {
        ClusterOptions.requireClusterSize("the number of HOST parameters", hosts.size());
        ClusterDefinition definition = options.createDefinition(
                hosts, options.basePort.orElse(ClusterOptions.DEFAULT_BASE_PORT), CoordinatorConfig.DEFAULT_BUDGET);
        ClusterDirectory directory = new ClusterDirectory(root);
        try (FileChannel unused = directory.acquireLock()) {
            if (directory.containsCluster()) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR, "--data-dir " + root + " already contains a cluster");
            }
            directory.beginCreation();
            directory.writeCluster(definition.withTls(directory.root()), workerSlots);
            options.copyLauncherFile(directory);
            directory.finishCreation();
        }
        List<NodeFiles> nodes = new ArrayList<>();
        for (Peer peer : definition.peers()) {
            nodes.add(NodeFiles.create(
                    peer.httpAddress().host(),
                    NodeRole.COORDINATOR,
                    directory.root().resolve(peer.id())));
        }
        Result result = new Result(nodes, directory.getClientConfigFile().toString());
        output.printResult(result, writer -> printInstructions(result, writer));
        return ExitStatus.SUCCESS;
    }

    private void printInstructions(Result result, PrintWriter writer) {
        Table table = new Table("COPY", "TO", "AND RUN IN THE COPY");
        result.nodes().forEach(node -> table.addRow(node.directory(), node.host(), node.command()));
        table.printRows(writer);
        writer.printf("%nThe administrator's client configuration is %s%n", result.clientConfig());
        writer.printf("Create each worker's directory with: mergeq cluster add-worker --data-dir %s NAME...%n", root);
    }
}
