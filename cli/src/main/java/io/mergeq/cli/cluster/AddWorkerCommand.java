package io.mergeq.cli.cluster;

import com.google.common.primitives.Longs;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.LabelOption;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.Credentials;
import io.mergeq.config.Token;
import io.mergeq.config.WorkerConfig;
import io.mergeq.config.WorkerCredential;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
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
        WorkerCredential.Kind kind = forJobs ? WorkerCredential.Kind.AGENT : WorkerCredential.Kind.WORKER;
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
                Token token = new WorkerCredential(kind, name, issuedAtMs).createToken(credentials.peerToken());
                Path file =
                        directory.writeAddedWorker(labels.applyLabels(template).withIdentity(name, token));
                workers.add(new AddedWorker(name, file.toString()));
            }
        }
        output.printResult(
                new Result(workers),
                writer -> workers.forEach(worker -> writer.printf(
                        "Added worker %s, with the configuration %s%n", worker.name(), worker.workerConfig())));
        return ExitStatus.SUCCESS;
    }
}
