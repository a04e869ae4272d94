package io.mergeq.cli.client;

import io.mergeq.api.ApiException;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangePriority;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.SubmitResponse;
import io.mergeq.api.VerdictDetail;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueOption;
import io.mergeq.cli.TerminalText;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code mergeq submit}. */
@Command(
        name = "submit",
        description = "Submit a change, and print its id once a quorum has stored it.",
        sortOptions = false,
        abbreviateSynopsis = true)
public final class SubmitCommand implements Callable<Integer> {
    private static final int GENERATED_ID_DIGITS = 14;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--ref",
            paramLabel = "BRANCH",
            description = "The branch to land, as pushed to the queue's repository.")
    private @Nullable String ref;

    @Mixin
    private QueueOption queueOption = new QueueOption();

    @Option(
            names = "--expected-commit",
            paramLabel = "COMMIT",
            description = "With --ref: refuse the branch unless it is at this full commit id.")
    private @Nullable String expectedCommit;

    @Option(
            names = {"--targets", "--target"},
            split = ",",
            paramLabel = "TARGET",
            description = "Instead of --ref: the targets that a simulated change affects; * for all.")
    private List<String> targets = new ArrayList<>();

    @Option(
            names = "--id",
            paramLabel = "ID",
            description =
                    "The change's id. Submitting the same id and content again has no effect. Default: a random id.")
    private @Nullable String id;

    @Option(
            names = "--priority",
            paramLabel = "PRIORITY",
            description = "normal or low. A change of low priority uses the slots that others leave. Default: normal.")
    private ChangePriority priority = ChangePriority.NORMAL;

    @Option(names = "--title", paramLabel = "TEXT", description = "A description of the change.")
    private @Nullable String title;

    @Option(names = "--author", paramLabel = "NAME", description = "Default: the authenticated user.")
    private @Nullable String author;

    @Option(names = "--parent", paramLabel = "ID", description = "The change that this one is stacked on.")
    private @Nullable String parent;

    @Option(names = "--lines-changed", paramLabel = "N", description = "The size of the change. Default: 0.")
    private int linesChanged;

    @Option(
            names = "--wait",
            description = "Follow the change until it is final. Exit with 0 if it lands, else with 1.")
    private boolean waitsForVerdict;

    @Mixin
    private SimulationOptions simulation = new SimulationOptions();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        SubmitOptionChecks.checkOptions(spec.commandLine().getParseResult());
        String changeId = Objects.requireNonNullElseGet(id, SubmitCommand::generateId);
        Function<QueueClient, SubmitResponse> submission = createSubmission(changeId);
        QueueClient client = clientOptions.createClient();
        String queue = queueOption.getName();
        // The commit identifies the content, whichever clone the command runs in.
        if (ref != null && expectedCommit == null) {
            QueueChooser.Choice choice = QueueChooser.chooseQueue(
                    LocalClone.openClone(Path.of("")), client.getQueues(), queueOption.findName(), ref);
            queue = choice.queue();
            if (choice.cloneCommit() != null) {
                submission = createCloneSubmission(
                        new BranchSubmitRequest(changeId, ref, choice.cloneCommit(), findSentPriority()), queue);
            }
        }
        if (!queue.equals(queueOption.getName())) {
            output.getErrorWriter()
                    .println(TerminalText.sanitizeText(
                            "Submitting to queue " + queue + ", which serves this clone's repository"));
        }
        SubmitResponse response = submitChange(client.forQueue(queue), submission, changeId);
        if (spec.commandLine().getParseResult().hasMatchedOption("--priority")
                && (client.getChange(response.id()).priority() == ChangePriority.LOW)
                        != (priority == ChangePriority.LOW)) {
            output.getErrorWriter()
                    .println("warning: change " + response.id() + " does not have the priority " + priority
                            + ", because it was already submitted or the queue has a rule on its author");
        }
        if (!waitsForVerdict) {
            output.printResponse(response, writer -> writer.println(response.id()));
            return ExitStatus.SUCCESS;
        }
        return followChange(response.id(), clientOptions, output);
    }

    /** Prints the progress and the verdict of the accepted change {@code id}, and returns the exit status for that verdict. */
    static int followChange(String id, ClientOptions clientOptions, OutputOptions output) {
        PrintWriter errors = output.getErrorWriter();
        errors.println(id + " accepted");
        ChangeDetail change = new ChangeFollower(clientOptions::loadConfig, errors::println).awaitVerdict(id);
        new ChangePrinter(output, Clock.systemUTC()).printVerdict(change);
        VerdictDetail verdict = Objects.requireNonNull(change.verdict());
        if (change.state() == ChangeState.LANDED && !Boolean.TRUE.equals(verdict.lost())) {
            return ExitStatus.SUCCESS;
        }
        if (verdict.nextStep() != null) {
            output.getWriter().flush();
            errors.println(ExplanationText.formatNextStep(change.id(), verdict.nextStep()));
        }
        return ExitStatus.NEGATIVE_RESULT;
    }

    /** A coordinator of release 0.5 refuses the field. */
    private @Nullable ChangePriority findSentPriority() {
        return priority == ChangePriority.NORMAL ? null : priority;
    }

    /** Explains the refusal of an expected commit that the user did not pass. */
    private static Function<QueueClient, SubmitResponse> createCloneSubmission(
            BranchSubmitRequest request, String queue) {
        return client -> {
            try {
                return client.submitBranch(request);
            } catch (ApiException e) {
                if (e.getCode() != ErrorCode.CONFLICTING_CONTENT) {
                    throw e;
                }
                throw new CommandException(
                        e.getCode().getExitStatus(),
                        e.getMessage() + "; no remote of this clone is known as the repository of queue " + queue
                                + ", so the branch must be at the clone's commit " + request.expectedCommit()
                                + "; if it is that repository, run 'git fetch' or pass --expected-commit",
                        e);
            }
        };
    }

    private Function<QueueClient, SubmitResponse> createSubmission(String changeId) {
        ChangePriority sentPriority = findSentPriority();
        if (ref != null) {
            BranchSubmitRequest request = new BranchSubmitRequest(changeId, ref, expectedCommit, sentPriority);
            return client -> client.submitBranch(request);
        }
        List<String> targetNames = targets.stream().map(String::strip).toList();
        if (targetNames.isEmpty() || targetNames.contains("")) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "--targets must not contain a blank target");
        }
        SubmitRequest request = new SubmitRequest(
                changeId,
                author,
                title,
                targetNames,
                linesChanged,
                parent,
                simulation.createSimulation(changeId, targetNames),
                sentPriority);
        return client -> client.submitChange(request);
    }

    private static SubmitResponse submitChange(
            QueueClient client, Function<QueueClient, SubmitResponse> submission, String changeId) {
        try {
            return submission.apply(client);
        } catch (ApiException e) {
            if (e.getCode().getExitStatus() != ExitStatus.UNAVAILABLE) {
                throw e;
            }
            throw new CommandException(
                    ExitStatus.UNAVAILABLE,
                    e.getMessage() + "; the change may have been accepted, so retry with --id " + changeId,
                    e);
        }
    }

    static String generateId() {
        return "c" + HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits(), GENERATED_ID_DIGITS);
    }
}
