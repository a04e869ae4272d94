package io.mergeq.cli.client;

import io.mergeq.api.ChangeDetail;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import java.time.Clock;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq cancel}. */
@Command(name = "cancel", description = "Cancel a pending change and its builds.")
public final class CancelCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "The change to cancel.")
    private String id = "";

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        ChangeDetail change = clientOptions.createClient().cancelChange(id);
        new ChangePrinter(output, Clock.systemUTC()).printVerdict(change);
        return ExitStatus.SUCCESS;
    }
}
