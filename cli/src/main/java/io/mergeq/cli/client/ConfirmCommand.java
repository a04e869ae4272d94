package io.mergeq.cli.client;

import io.mergeq.api.ConfirmationRequest;
import io.mergeq.api.QueueNames;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueSelectionOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq confirm}. */
@Command(name = "confirm", description = "Confirm that changes should still land after a restore or a recovery.")
public final class ConfirmCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "The changes to confirm.")
    private List<String> ids = new ArrayList<>();

    @Option(names = "--all", description = "Confirm all your changes, or as an administrator those of all users.")
    private boolean hasAllOption;

    @Mixin
    private QueueSelectionOptions queues = new QueueSelectionOptions();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        boolean confirmsAll = hasAllOption || (ids.isEmpty() && queues.getName().equals(QueueNames.ALL));
        if (ids.isEmpty() != confirmsAll) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "pass either the ids of the changes or --all");
        }
        ConfirmationRequest.Response response = clientOptions
                .createClient()
                .forQueue(queues.getName())
                .confirmChanges(confirmsAll ? new ConfirmationRequest(null, true) : new ConfirmationRequest(ids, null));
        output.printResponse(response, writer -> {
            if (response.confirmed().isEmpty() && response.skipped() == null) {
                writer.println("No change needed a confirmation.");
            }
            response.confirmed().forEach(id -> writer.println(id + " confirmed"));
            Objects.requireNonNullElse(response.skipped(), List.<String>of())
                    .forEach(id -> writer.println(id
                            + " stays held: its branch has moved, is deleted or cannot be read, so a lost submission"
                            + " may have replaced it. Run 'mergeq confirm " + id + "' or 'mergeq cancel " + id + "'."));
        });
        return ExitStatus.SUCCESS;
    }
}
