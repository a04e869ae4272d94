package io.mergeq.cli.client;

import io.mergeq.api.RevertRequest;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq revert}. */
@Command(
        name = "revert",
        description = "Queue the exact revert of a landed change as urgent, or with a code host open its pull request.")
public final class RevertCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "The landed change.")
    private String landedId = "";

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the commit message.")
    private @Nullable String reason;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The id of the change that reverts. Repeating it has no effect. Default: a random id.")
    private @Nullable String id;

    @Option(
            names = "--wait",
            description = "Follow that change until it is final. Exit with 0 if it lands, else with 1.")
    private boolean waitsForVerdict;

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        RevertRequest request = new RevertRequest(
                Objects.requireNonNullElseGet(id, () -> "revert-" + SubmitCommand.generateId()), reason);
        RevertRequest.Response response = clientOptions.createClient().revertChange(landedId, request);
        if (response.id() == null) {
            output.printResponse(response, writer -> writer.println(response.pullRequestUrl()));
            output.getErrorWriter()
                    .println("This pull request reverts the change. It lands once it is approved and labelled"
                            + (waitsForVerdict ? ", which --wait does not wait for." : "."));
            return waitsForVerdict ? ExitStatus.NEGATIVE_RESULT : ExitStatus.SUCCESS;
        } else if (waitsForVerdict) {
            return SubmitCommand.followChange(response.id(), clientOptions, output);
        }
        output.printResponse(response, writer -> writer.println(response.id()));
        return ExitStatus.SUCCESS;
    }
}
