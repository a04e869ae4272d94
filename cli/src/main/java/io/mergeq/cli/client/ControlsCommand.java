package io.mergeq.cli.client;

import io.mergeq.api.ApiLimits;
import io.mergeq.api.ControlPage;
import io.mergeq.api.events.LogEntry;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OptionChecks;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueSelectionOptions;
import io.mergeq.cli.Table;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq controls}. */
@Command(name = "controls", description = "List who used which control, newest first.")
public final class ControlsCommand implements Callable<Integer> {
    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "List at most N uses, up to 1000. Default: ${DEFAULT-VALUE}.")
    private int limit = 50;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continue an earlier list.")
    private @Nullable Long cursor;

    @Mixin
    private QueueSelectionOptions queues = new QueueSelectionOptions();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        OptionChecks.checkRange("--limit", limit, 1, ApiLimits.MAX_CHANGE_PAGE_SIZE);
        ControlPage page = clientOptions
                .createClient()
                .forQueue(queues.getName())
                .getControls()
                .listControls(cursor, limit);
        output.printResponse(page, writer -> printTable(page, writer));
        return ExitStatus.SUCCESS;
    }

    private static void printTable(ControlPage page, PrintWriter writer) {
        Table table = new Table("TIME", "USER", "CONTROL", "DETAILS");
        for (LogEntry entry : page.events()) {
            EventText text = EventText.fromJson(entry.toJson().without("actor"));
            table.addRow(text.time(), entry.toJson().path("actor").textValue(), text.type(), text.details());
        }
        table.printRows(writer);
        if (page.nextCursor() != null) {
            writer.println("More uses may follow: continue 'mergeq controls' with --cursor " + page.nextCursor());
        }
    }
}
