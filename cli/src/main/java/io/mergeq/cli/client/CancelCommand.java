package io.mergeq.cli.client;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.CancellationRequest;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangePage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueSelectionOptions;
import io.mergeq.cli.TerminalText;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq cancel}. */
@Command(name = "cancel", description = "Cancel a pending change and its builds, or all those of an author.")
public final class CancelCommand implements Callable<Integer> {
    /** One batch must commit within the timeout of a request. */
    private static final int BATCH_SIZE = 200;

    private static final int MAX_LISTED_AUTHORS = 10;
    private static final int MAX_LISTED_CHANGES = 10;
    private static final Duration LABEL_POLL_INTERVAL = Duration.ofMillis(300);
    private static final Duration LABEL_TIMEOUT = Duration.ofSeconds(5);

    @Parameters(arity = "0..1", paramLabel = "ID", description = "The change to cancel.")
    private @Nullable String id;

    @Option(
            names = "--author",
            paramLabel = "NAME",
            description = "Instead, cancel every change that 'mergeq list --state pending --author NAME' shows.")
    private @Nullable String author;

    @Mixin
    private QueueSelectionOptions queues = new QueueSelectionOptions();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        if ((id == null) == (author == null)) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "pass either the ID of a change or --author");
        }
        QueueClient client = clientOptions.createClient().forQueue(queues.getName());
        if (id == null) {
            return cancelChanges(client, listPendingChanges(client));
        }
        ChangeDetail change = client.cancelChange(id);
        List<String> labelledIds =
                awaitLabelRemoval(client, change.labelPending() == null ? List.of() : List.of(change.id()));
        new ChangePrinter(output, Clock.systemUTC()).printVerdict(change.withLabelPending(!labelledIds.isEmpty()));
        return ExitStatus.SUCCESS;
    }

    /** Repeats the cancellations of {@code ids} until their pull requests lack the label. It reports and returns those that keep it. */
    private List<String> awaitLabelRemoval(QueueClient client, List<String> ids) {
        Set<String> labelledIds = new LinkedHashSet<>(ids);
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            while (!labelledIds.isEmpty() && stopwatch.elapsed().compareTo(LABEL_TIMEOUT) < 0) {
                Uninterruptibles.sleepUninterruptibly(LABEL_POLL_INTERVAL);
                client.cancelChanges(labelledIds.stream().limit(BATCH_SIZE).toList()).results().stream()
                        .filter(result -> result.error() == null && result.labelPending() == null)
                        .forEach(result -> labelledIds.remove(result.id()));
            }
        } catch (ApiException e) {
            output.getErrorWriter().println(TerminalText.sanitizeText("Cannot check the labels: " + e.getMessage()));
        }
        if (!labelledIds.isEmpty()) {
            output.getErrorWriter()
                    .println(
                            TerminalText.sanitizeText(
                                    "The cancellation of "
                                            + TerminalText.formatList(List.copyOf(labelledIds), MAX_LISTED_CHANGES)
                                            + " is incomplete, because the pull request may still have its label. mergeq keeps trying to remove it; until then,"
                                            + " a restore from a backup would queue it again. Remove the label yourself, or repeat this command to check."));
        }
        return List.copyOf(labelledIds);
    }

    private List<ChangeSummary> listPendingChanges(QueueClient client) {
        List<ChangeSummary> changes = new ArrayList<>();
        String cursor = null;
        do {
            ChangePage page = client.listChanges(
                    new ChangeFilter(ChangeState.PENDING, author, null), cursor, ApiLimits.MAX_CHANGE_PAGE_SIZE);
            changes.addAll(page.changes());
            cursor = page.nextCursor();
        } while (cursor != null);
        List<String> authors =
                changes.stream().map(ChangeSummary::author).distinct().toList();
        if (authors.size() > 1) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "--author matches several authors, so name one in full: "
                            + TerminalText.formatList(authors, MAX_LISTED_AUTHORS));
        }
        return changes;
    }

    private int cancelChanges(QueueClient client, List<ChangeSummary> changes) {
        List<CancellationRequest.Result> results = new ArrayList<>();
        // The newest come first, so that no stacked change fails with its parent.
        for (List<String> ids :
                Lists.partition(Lists.reverse(Lists.transform(changes, ChangeSummary::id)), BATCH_SIZE)) {
            results.addAll(client.cancelChanges(ids).results());
        }
        Set<String> labelledIds = Set.copyOf(awaitLabelRemoval(
                client,
                results.stream()
                        .filter(result -> result.labelPending() != null)
                        .map(CancellationRequest.Result::id)
                        .toList()));
        results.replaceAll(result -> new CancellationRequest.Result(
                result.id(), result.error(), labelledIds.contains(result.id()) ? true : null));
        output.printResponse(new CancellationRequest.Response(results), writer -> {
            if (results.isEmpty()) {
                writer.println("No pending change has this author.");
            }
            results.forEach(result -> writer.println(TerminalText.sanitizeText(result.id()
                    + (result.error() == null
                            ? " cancelled"
                            : " not cancelled: " + result.error().message()))));
        });
        return results.stream().allMatch(result -> result.error() == null)
                ? ExitStatus.SUCCESS
                : ExitStatus.NEGATIVE_RESULT;
    }
}
