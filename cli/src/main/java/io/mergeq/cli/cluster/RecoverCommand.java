package io.mergeq.cli.cluster;

import io.mergeq.api.RecoveryReport;
import io.mergeq.api.RecoveryRequest;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq cluster recover}. */
@Command(
        name = "recover",
        description = "Make a cluster that has no leader continue without coordinators that will never return.")
final class RecoverCommand implements Callable<Integer> {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Option(
            names = "--confirm",
            description = "Recover. Without it, only print what could be lost, and exit with status 1.")
    private boolean confirmed;

    @Parameters(
            paramLabel = "LOST",
            arity = "1..*",
            converter = Converters.Name.class,
            description = "The name of each lost coordinator. All others must be running.")
    private List<String> lostNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        try (FileChannel unused = directory.acquireLock()) {
            CoordinatorEditor editor = new CoordinatorEditor(directory);
            editor.createClient().requireNoAnswer(editor.listUrls(), lostNames);
            if (confirmed) {
                requestRecovery(editor, false);
            }
            RecoveryReport report = requestRecovery(editor, confirmed);
            if (confirmed) {
                editor.removeCoordinators(lostNames);
            }
            output.printResult(report, writer -> printReport(report, writer));
        }
        return confirmed ? ExitStatus.SUCCESS : ExitStatus.NEGATIVE_RESULT;
    }

    /** Also checks the answering coordinator's view, which lacks the coordinators that were added while it was down. */
    private RecoveryReport requestRecovery(CoordinatorEditor editor, boolean confirms) {
        RecoveryReport report =
                editor.createClient().getMembership().recoverCluster(new RecoveryRequest(lostNames, confirms));
        List<String> unknownNames = editor.listNames().stream()
                .filter(name -> !lostNames.contains(name) && !report.survivors().contains(name))
                .toList();
        if (!confirms && !unknownNames.isEmpty()) {
            throw new CommandException(
                    ExitStatus.NEGATIVE_RESULT,
                    "coordinators " + report.survivors() + " do not know " + unknownNames
                            + ", which may have later requests; restart them with the current coordinator.yaml and ca.pem, or declare those lost too");
        }
        return report;
    }

    private void printReport(RecoveryReport report, PrintWriter writer) {
        String lost = String.join(", ", lostNames);
        String survivors = String.join(", ", report.survivors());
        writer.println(report.possibleLoss());
        if (confirmed) {
            writer.printf("Removed %s. The cluster continues with %s.%n", lost, survivors);
            writer.println("Restore its size with: mergeq cluster add-coordinator");
        } else {
            writer.printf(
                    "Nothing has changed. To continue with only %s, make sure that the machines of %s are switched off, and repeat the command with --confirm.%n",
                    survivors, lost);
        }
    }
}
