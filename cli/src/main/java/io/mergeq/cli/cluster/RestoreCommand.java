package io.mergeq.cli.cluster;

import io.mergeq.api.QueueNames;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.TerminalText;
import io.mergeq.git.SquashedMessage;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq restore}. */
@Command(name = "restore", description = "Replace the state of a stopped cluster with a backup.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A file that 'mergeq backup' wrote.")
    private Path file = Path.of("");

    @Option(
            names = "--other-repositories",
            paramLabel = "keep|remove",
            description =
                    "Whether the queues of further repositories stay, and take their fences. Required if repository.url differs from that of the backup. Only keep then leaves the launcher and the notifications enabled.")
    private ClusterRestorer.@Nullable OtherRepositories otherRepositories;

    @Option(
            names = "--skip-fence",
            paramLabel = "QUEUE",
            split = ",",
            description =
                    "Continue if the fence of this further queue cannot be taken. A running coordinator of the old cluster could land there.")
    private Set<String> skippedQueues = new HashSet<>();

    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        try (FileChannel unused = directory.acquireLock()) {
            ClusterRestorer.Report report = new ClusterRestorer(directory, Clock.systemUTC())
                    .restoreBackup(file, otherRepositories, skippedQueues);
            output.printResult(report, writer -> printReport(report, writer));
        }
        return ExitStatus.SUCCESS;
    }

    private static void printReport(ClusterRestorer.Report report, PrintWriter writer) {
        writer.printf(
                "Restored %d pending and %d final changes as cluster %s.%n",
                report.pendingChanges().size(), report.finalChangeCount(), report.clusterId());
        writer.printf(
                "Lost: %d running builds, and every submission, cancellation, verdict and control after %s.%n",
                report.cancelledBuildCount(), Instant.ofEpochMilli(report.lostSinceMs()));
        if (report.mainlineCommit() != null) {
            writer.printf(
                    "To list the changes that landed since: git log --grep='^%s' %s..HEAD%n",
                    SquashedMessage.CHANGE_ID_PREFIX, report.mainlineCommit());
        }
        if (!report.fenceRefs().isEmpty()) {
            writer.println("Took the fence " + String.join(", ", report.fenceRefs())
                    + ", so the old cluster lands nothing more.");
        }
        report.fenceErrors()
                .forEach(error -> writer.printf(
                        "The old cluster can land in queue %s until this one reaches its repository: %s%n",
                        error.queue(), error.message()));
        if (!report.disabledFiles().isEmpty()) {
            writer.println(
                    "repository.url differs from that of the backup, so this may be a test, which must launch no CI job and send no"
                            + " notification. If this cluster replaces the old one, give these files their former names:");
            report.disabledFiles().forEach(path -> writer.println("  " + path));
        }
        String allQueues = report.queueCount() > 1 ? " --all-queues" : "";
        writer.printf(
                "The restored state is in %s, which must be the data directory of %s.%n",
                report.stateDirectory(), report.stateCoordinator());
        report.archivedDirectories().forEach(path -> writer.println("Kept the previous state in " + path));
        writer.printf(
                "Start every node from its updated directory. Builds resume %d s later.%n",
                Duration.ofMillis(report.fundingDelayMs()).toSeconds());
        writer.println("Landing is paused until you run 'mergeq resume" + allQueues + "'.");
        report.replacedPauses()
                .forEach(pause -> writer.println(TerminalText.sanitizeText("The backup has a pause by " + pause.actor()
                        + " (" + pause.reason() + "), which only 'mergeq resume"
                        + (pause.queue().equals(QueueNames.DEFAULT) ? "" : " --queue " + pause.queue()) + "' ends.")));
        if (!report.pendingChanges().isEmpty()) {
            writer.println(
                    "Each restored change is held until its pull request, its submitter or an administrator confirms"
                            + " it. Cancel again what was cancelled after the backup, and run 'mergeq confirm"
                            + allQueues + "' for the others.");
        }
    }
}
