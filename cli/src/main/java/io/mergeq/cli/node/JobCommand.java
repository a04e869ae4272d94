package io.mergeq.cli.node;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.LabelOption;
import io.mergeq.config.DirectoryMarker;
import io.mergeq.config.PrivateFiles;
import io.mergeq.config.WorkerConfig;
import io.mergeq.worker.JobClaimClient;
import io.mergeq.worker.JobLimits;
import io.mergeq.worker.WorkerChecks;
import io.mergeq.worker.WorkerNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq job}. */
@Command(
        name = "job",
        description = "Run builds inside a CI job, whose ticket is in " + JobCommand.TICKET_VARIABLE + ".")
public final class JobCommand implements Callable<Integer> {
    static final String TICKET_VARIABLE = "MERGEQ_TICKET";

    @Mixin
    private NodeRunner runner = new NodeRunner();

    @Mixin
    private LabelOption labels = new LabelOption();

    @Option(
            names = "--url",
            paramLabel = "URL",
            description = "The job's page in the CI system, to which its builds link.")
    private String url = "";

    @Option(
            names = "--idle-timeout",
            paramLabel = "DURATION",
            converter = Converters.PositiveDuration.class,
            description = "How long to wait for a further build. Default: 1m.")
    private Duration idleTimeout = Duration.ofMinutes(1);

    @Option(
            names = "--max-age",
            paramLabel = "DURATION",
            converter = Converters.PositiveDuration.class,
            description = "Start no further build after this time. Default: 4h.")
    private Duration maxAge = Duration.ofHours(4);

    @Override
    public Integer call() throws IOException, InterruptedException {
        String ticket = System.getenv().getOrDefault(TICKET_VARIABLE, "").strip();
        if (ticket.isEmpty()) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "the environment variable " + TICKET_VARIABLE + " must hold the ticket from the launcher");
        }
        WorkerConfig stored = labels.applyLabels(WorkerConfig.load(runner.getConfigFile()));
        Path parent = runner.resolveDataDirectory(stored.dataDirectory());
        PrivateFiles.replaceFile(DirectoryMarker.JOB_DATA.getFile(parent), "");
        // Concurrent jobs on one machine take different subdirectories, and later jobs reuse their mirrors and caches.
        for (int index = 0; ; index++) {
            Path directory = parent.resolve(Integer.toString(index));
            Optional<ProcessLock> lock = ProcessLock.tryAcquire(directory);
            if (lock.isPresent()) {
                try (ProcessLock heldLock = lock.get()) {
                    return runJob(stored.withDataDirectory(directory), ticket, heldLock);
                }
            }
        }
    }

    private int runJob(WorkerConfig config, String ticket, ProcessLock lock) throws IOException, InterruptedException {
        boolean isReadOnlyVerified = WorkerChecks.checkJob(config);
        Optional<WorkerConfig> claimed = JobClaimClient.claimSession(config, ticket, url);
        if (claimed.isEmpty()) {
            LoggerFactory.getLogger(JobCommand.class)
                    .info("Exiting without a build: the ticket has been used or withdrawn");
            return ExitStatus.SUCCESS;
        }
        return runner.runNode(lock, () -> {
            WorkerNode node =
                    WorkerNode.startJob(claimed.get(), new JobLimits(idleTimeout, maxAge), isReadOnlyVerified);
            return new NodeRunner.RunningNode(node.getTermination(), node::close);
        });
    }
}
