package io.mergeq.cli.client;

import io.mergeq.api.CiRunList;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueSelectionOptions;
import io.mergeq.cli.Table;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mergeq ci runs}. */
@Command(name = "runs", description = "List the runs that hold slots, with the states of their checks.")
final class ListCiRunsCommand implements Callable<Integer> {
    @Mixin
    private QueueSelectionOptions queues = new QueueSelectionOptions();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        CiRunList list = clientOptions.createClient().forQueue(queues.getName()).listCiRuns();
        Table table = new Table("RUN", "CHANGE", "STATE", "BRANCH", "CHECKS", "URL");
        for (CiRunList.CiRun run : list.runs()) {
            table.addRow(
                    run.id(),
                    run.change(),
                    (run.startedAtMs() == null ? "not started" : "started") + (run.cancelling() ? ", cancelling" : ""),
                    run.branch(),
                    run.checks().stream()
                            .map(check -> check.name() + " " + check.state())
                            .collect(Collectors.joining(", ")),
                    run.url());
        }
        output.printResponse(list, table::printRows);
        return ExitStatus.SUCCESS;
    }
}
