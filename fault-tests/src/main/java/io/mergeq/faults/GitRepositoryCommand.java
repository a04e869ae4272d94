package io.mergeq.faults;

import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.faults.git.WorkloadRepository;
import io.mergeq.simulator.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code fault-tests/run git-repository}. */
@Command(
        name = "git-repository",
        description = "Create the remote for git-load. Its build command is 'bash build.sh SPEEDUP'.")
final class GitRepositoryCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "REPOSITORY", description = "A new directory for the bare repository.")
    private Path repositoryDirectory = Path.of("");

    @Parameters(index = "1", paramLabel = "WORKLOAD", description = "A workload with one queue.")
    private Path workloadFile = Path.of("");

    @Option(
            names = "--files",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "The number of files. Default: ${DEFAULT-VALUE}.")
    private int fileCount = 100_000;

    @Option(
            names = "--commits",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "The length of the history, with a tag for 20 and a branch for 5. Default: ${DEFAULT-VALUE}.")
    private int commitCount = 20_000;

    @Override
    public Integer call() throws IOException {
        new WorkloadRepository(
                        RecordDirectory.createEmptyDirectory(repositoryDirectory),
                        WorkloadFile.readWorkload(workloadFile))
                .createRepository(fileCount, commitCount);
        return ExitStatus.SUCCESS;
    }
}
