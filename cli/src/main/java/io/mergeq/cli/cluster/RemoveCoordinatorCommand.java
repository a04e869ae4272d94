package io.mergeq.cli.cluster;

import io.mergeq.api.MembershipDetail;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq cluster remove-coordinator}. */
@Command(name = "remove-coordinator", description = "Permanently remove a coordinator from a running cluster.")
final class RemoveCoordinatorCommand implements Callable<Integer> {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Parameters(
            paramLabel = "NAME",
            converter = Converters.Name.class,
            description = "The coordinator to remove. It may be dead.")
    private String name = "";

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        try (FileChannel unused = directory.acquireLock()) {
            CoordinatorEditor editor = new CoordinatorEditor(directory);
            MembershipDetail membership = editor.createClient().getMembership().removeCoordinator(name);
            editor.removeCoordinators(List.of(name));
            if (membership.voters().size() < 3) {
                output.getErrorWriter()
                        .println(
                                membership.voters().size() == 1
                                        ? "warning: one coordinator remains. If its disk is lost, so is every request since the last backup."
                                        : "warning: two voters remain. The queue stops whenever one of them fails.");
            }
            output.printResult(
                    membership,
                    writer -> writer.printf(
                            "Removed %s. The voters are %s.%n", name, String.join(", ", membership.voters())));
        }
        return ExitStatus.SUCCESS;
    }
}
