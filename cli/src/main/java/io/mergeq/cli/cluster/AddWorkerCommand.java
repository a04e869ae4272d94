package io.mergeq.cli.cluster;

import com.google.common.primitives.Longs;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.LabelOption;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.Credentials;
import io.mergeq.config.Token;
import io.mergeq.config.WorkerConfig;
import io.mergeq.config.WorkerCredential;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq cluster add-worker}. */
@Command(name = "add-worker", description = "Create a configuration with a token of its own for each worker.")
final class AddWorkerCommand implements Callable<Integer> {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Mixin
    private LabelOption labels = new LabelOption();

    @Option(
            names = "--ci",
            description = "Create a configuration for 'mergeq job' on the machines of a CI system instead.")
    private boolean forJobs;

    @Parameters(
            paramLabel = "NAME",
            arity = "1..*",
            converter = Converters.Name.class,
            description = "The name of each worker.")
    private List<String> names = new ArrayList<>();

    record AddedWorker(String name, String workerConfig) {}

    record Result(List<AddedWorker> workers) {}

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        List<AddedWorker> workers = new ArrayList<>();
        try (FileChannel unused = directory.acquireLock()) {
            Credentials credentials = directory.loadCoordinatorCredentials().get(0);
            WorkerConfig template = WorkerConfig.load(
                    NodeRole.WORKER.getConfigFile(directory.getWorkerTemplateDirectory()), Optional.of(names.get(0)));
            for (String name : names) {
                // Issue times never fall, so that a revocation of the stored token covers those that it has replaced.
                Path previousFile = NodeRole.WORKER.getConfigFile(directory.getAddedWorkerDirectory(name));
                long issuedAtMs = Longs.max(
                        System.currentTimeMillis(),
                        ClusterDirectory.findLatestIssueTimeMs(List.of(previousFile), name)
                                .orElse(0),
                        credentials.revocationTimesMs().get().getOrDefault(name, 0L) + 1);
                Token token = new WorkerCredential(chooseKind(previousFile, name), name, issuedAtMs)
                        .createToken(credentials.peerToken());
                UnaryOperator<WorkerConfig> update =
                        config -> labels.applyLabels(config).withIdentity(name, token);
                if (Files.exists(previousFile)) {
                    new ConfigEditor(previousFile).updateWorker(update);
                } else {
                    directory.writeAddedWorker(update.apply(template));
                }
                // A local cluster starts its own workers from their directories.
                Path localFile = NodeRole.WORKER.getConfigFile(directory.root().resolve(name));
                if (!forJobs && directory.listNodeDirectories(NodeRole.WORKER).contains(localFile.getParent())) {
                    new ConfigEditor(localFile).updateWorker(update);
                }
                workers.add(new AddedWorker(name, previousFile.toString()));
            }
        }
        output.printResult(
                new Result(workers),
                writer -> workers.forEach(worker -> writer.printf(
                        "Added worker %s, with the configuration %s%n", worker.name(), worker.workerConfig())));
        return ExitStatus.SUCCESS;
    }

    private WorkerCredential.Kind chooseKind(Path previousFile, String name) {
        boolean wasAgent = Files.exists(previousFile)
                && WorkerCredential.parseToken(WorkerConfig.load(previousFile, Optional.of(name))
                                .token())
                        .filter(credential -> credential.kind() == WorkerCredential.Kind.AGENT)
                        .isPresent();
        return forJobs || wasAgent ? WorkerCredential.Kind.AGENT : WorkerCredential.Kind.WORKER;
    }
}
