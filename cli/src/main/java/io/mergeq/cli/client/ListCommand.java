package io.mergeq.cli.client;

import io.mergeq.api.ApiLimits;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangePage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OptionChecks;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueSelectionOptions;
import java.time.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq list}. */
@Command(
        name = "list",
        description = "List pending changes in queue order, then final ones, newest first.",
        sortOptions = false)
public final class ListCommand implements Callable<Integer> {
    @Option(
            names = "--state",
            paramLabel = "STATE",
            description = "Only changes in STATE: pending, landed, failed or cancelled.")
    private @Nullable ChangeState state;

    @Option(names = "--author", paramLabel = "NAME", description = "Only changes by NAME.")
    private @Nullable String author;

    @Option(names = "--target", paramLabel = "TARGET", description = "Only pending changes that affect TARGET.")
    private @Nullable String target;

    @Option(names = "--limit", paramLabel = "N", description = "List at most N changes. Default: ${DEFAULT-VALUE}.")
    private int limit = 50;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continue an earlier list.")
    private @Nullable String cursor;

    @Mixin
    private QueueSelectionOptions queues = new QueueSelectionOptions();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        OptionChecks.checkRange("--limit", limit, 1, Integer.MAX_VALUE);
        QueueClient client = clientOptions.createClient().forQueue(queues.getName());
        ChangeFilter filter = new ChangeFilter(state, author, target);
        // A change that becomes final between two pages is in both. Its later row replaces the earlier one.
        Map<String, ChangeSummary> changesById = new LinkedHashMap<>();
        String nextCursor = cursor;
        do {
            ChangePage page = client.listChanges(
                    filter, nextCursor, Math.min(limit - changesById.size(), ApiLimits.MAX_CHANGE_PAGE_SIZE));
            page.changes().forEach(change -> changesById.put(change.id(), change));
            nextCursor = page.nextCursor();
        } while (nextCursor != null && changesById.size() < limit);
        new ChangePrinter(output, Clock.systemUTC())
                .printChanges(new ChangePage(List.copyOf(changesById.values()), nextCursor));
        return ExitStatus.SUCCESS;
    }
}
