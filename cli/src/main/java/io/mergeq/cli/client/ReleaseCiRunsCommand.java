package io.mergeq.cli.client;

import com.google.common.collect.Lists;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.CiRunList;
import io.mergeq.api.QueueNames;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueSelectionOptions;
import io.mergeq.cli.TerminalText;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq ci release}. */
@Command(
        name = "release",
        description = {
            "Release the slots of runs that the CI will never end. Their builds get new runs.",
            "First make sure that the CI has none of them queued or running, or it can exceed the budget."
        })
final class ReleaseCiRunsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "RUN", description = "The runs of any queue, as 'mergeq ci runs' lists them.")
    private List<String> ids = new ArrayList<>();

    @Option(
            names = "--unreported",
            description =
                    "All pushed runs of the selected queues of which the CI has reported no check as queued or running, and some check not at all.")
    private boolean selectsUnreported;

    @Mixin
    private QueueSelectionOptions queues = new QueueSelectionOptions();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        if (ids.isEmpty() != selectsUnreported) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "pass either the ids of the runs or --unreported");
        }
        // Ids are unique in the cluster, so they need no queue.
        QueueClient client =
                clientOptions.createClient().forQueue(selectsUnreported ? queues.getName() : QueueNames.ALL);
        List<String> selectedIds = selectsUnreported
                ? client.listCiRuns().runs().stream()
                        .filter(ReleaseCiRunsCommand::isUnreported)
                        .map(CiRunList.CiRun::id)
                        .toList()
                : ids;
        List<CiRunList.CiRun> released = new ArrayList<>();
        Lists.partition(selectedIds, ApiLimits.MAX_BATCH_SIZE)
                .forEach(part -> released.addAll(client.releaseCiRuns(part).runs()));
        Set<String> releasedIds = released.stream().map(CiRunList.CiRun::id).collect(Collectors.toSet());
        output.printResponse(new CiRunList(released), writer -> {
            if (selectedIds.isEmpty()) {
                writer.println("No run is unreported.");
            }
            selectedIds.forEach(id -> writer.println(TerminalText.sanitizeText(id)
                    + (releasedIds.contains(id) ? " released" : " holds no slot on the team's CI")));
        });
        return selectsUnreported || releasedIds.containsAll(ids) ? ExitStatus.SUCCESS : ExitStatus.NEGATIVE_RESULT;
    }

    private static boolean isUnreported(CiRunList.CiRun run) {
        List<String> states = Lists.transform(run.checks(), CiRunList.CiCheck::state);
        return states.contains("unreported") && !states.contains("queued") && !states.contains("running");
    }
}
