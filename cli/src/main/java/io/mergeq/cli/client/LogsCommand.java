package io.mergeq.cli.client;

import io.mergeq.api.ApiException;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.BuildLog;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.JobDetail;
import io.mergeq.api.VerdictDetail;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.TerminalText;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq logs}. */
@Command(name = "logs", description = "Print the log of a build.")
public final class LogsCommand implements Callable<Integer> {
    private static final long POLL_INTERVAL_MS = 500;

    /** In ascending order of preference. */
    private static final List<JobDetail.State> PREFERRED_JOB_STATES =
            List.of(JobDetail.State.PASSED, JobDetail.State.RUNNING, JobDetail.State.LOST, JobDetail.State.FAILED);

    @Parameters(
            arity = "0..1",
            paramLabel = "ID",
            description =
                    "A change. Selects the build that decided it, or else its latest failed build, or else its latest finished one, or else a running one.")
    private @Nullable String id;

    @Option(names = "--build", paramLabel = "BUILD", description = "The build to print, such as b12.")
    private @Nullable String build;

    @Option(
            names = "--job",
            paramLabel = "NAME",
            description =
                    "The required job to print, of a change's build. Default: the failed one, or else a running one.")
    private @Nullable String job;

    @Option(
            names = {"-f", "--follow"},
            description =
                    "Print new output until the build ends. For a pending change, wait for a running build and select it.")
    private boolean follow;

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws InterruptedException {
        if (job != null && id == null) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "--job requires a change ID");
        } else if (build != null) {
            BuildLog.parseBuildId("--build", build);
        } else if (id == null) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "a change ID or --build is required");
        }
        QueueClient client = clientOptions.createClient();
        ChangeDetail change = id == null ? null : readChange(client, id);
        String selected = change == null ? Objects.requireNonNull(build) : selectRun(change);
        Optional<JobDetail> ciJob = Stream.ofNullable(change)
                .flatMap(present -> present.builds().stream())
                .flatMap(candidate -> Stream.ofNullable(candidate.jobs()).flatMap(List::stream))
                .filter(candidate -> selected.equals(candidate.run()) && StatusMapper.runsOnTeamCi(candidate))
                .findFirst();
        if (ciJob.isPresent()) {
            String url = ciJob.get().jobUrl();
            String text = "The log of run " + selected + " is on the team's CI"
                    + (url == null ? ", which has given no link to it." : ": " + url) + "\n";
            output.printResult(
                    new BuildLog(selected, text, text.length(), true),
                    writer -> writer.print(TerminalText.sanitizeLog(text)));
            return ExitStatus.SUCCESS;
        }
        String partialLine = "";
        for (long offset = 0; !output.getWriter().checkError(); Thread.sleep(POLL_INTERVAL_MS)) {
            BuildLog log = client.getBuildLog(selected, offset);
            boolean isLast = log.complete() || !follow;
            String text = partialLine + log.text();
            // A partial line may end inside a control sequence, so it is printed only when the output pauses.
            int end = isLast || log.text().isEmpty() ? text.length() : text.lastIndexOf('\n') + 1;
            if (isLast || !text.isEmpty()) {
                output.printResponse(
                        log,
                        writer -> writer.append(TerminalText.sanitizeLog(text.substring(0, end)))
                                .flush());
            }
            if (isLast) {
                if (!log.complete()) {
                    output.getErrorWriter()
                            .println("The log of build " + selected + " is incomplete, because the build is running or"
                                    + " its worker is not connected. Use --follow to wait for the rest.");
                }
                break;
            }
            partialLine = text.substring(end);
            offset = log.nextOffset();
        }
        return ExitStatus.SUCCESS;
    }

    private ChangeDetail readChange(QueueClient client, String changeId) throws InterruptedException {
        ChangeDetail change = client.getChange(changeId);
        while (follow
                && build == null
                && !change.state().isFinal()
                && findRunningBuild(change).isEmpty()) {
            Thread.sleep(POLL_INTERVAL_MS);
            change = client.getChange(changeId);
        }
        return change;
    }

    /** Returns the oldest running build, preferring one that can land the change. */
    private static Optional<String> findRunningBuild(ChangeDetail change) {
        return change.builds().stream()
                .filter(candidate -> candidate.state() == BuildDetail.State.RUNNING)
                .min(Comparator.comparing(candidate -> candidate.kind() == BuildDetail.Kind.PROBE))
                .map(BuildDetail::id);
    }

    private String selectRun(ChangeDetail change) {
        String selected = selectBuild(change);
        List<JobDetail> jobs = change.builds().stream()
                .filter(candidate -> candidate.id().equals(selected))
                .flatMap(candidate -> Stream.ofNullable(candidate.jobs()))
                .findFirst()
                .orElse(List.of());
        if (jobs.isEmpty() && job == null) {
            return selected;
        }
        return jobs.stream()
                .filter(candidate -> candidate.run() != null && (job == null || job.equals(candidate.name())))
                .max(Comparator.comparingInt(candidate -> PREFERRED_JOB_STATES.indexOf(candidate.state())))
                .map(JobDetail::run)
                .orElseThrow(() -> new ApiException(
                        ErrorCode.NOT_FOUND,
                        "build " + selected + " has started no such job; its jobs are "
                                + jobs.stream().map(JobDetail::name).toList()));
    }

    private String selectBuild(ChangeDetail change) {
        if (build != null) {
            if (change.builds().stream().map(BuildDetail::id).noneMatch(build::equals)) {
                throw new ApiException(
                        ErrorCode.NOT_FOUND,
                        "change " + id + " lists no build " + build + "; omit the change id to read any build");
            }
            return build;
        }
        VerdictDetail verdict = change.verdict();
        if (verdict != null && verdict.build() != null) {
            return verdict.build();
        }
        Optional<String> runningBuild = findRunningBuild(change);
        if (follow && runningBuild.isPresent()) {
            return runningBuild.get();
        }
        return change.builds().stream()
                .filter(candidate -> candidate.result() != null)
                .max(Comparator.comparing((BuildDetail candidate) -> candidate.result() == BuildDetail.Result.FAILED)
                        .thenComparing(candidate -> candidate.result() == BuildDetail.Result.PASSED)
                        .thenComparingLong(BuildDetail::fundedAtMs))
                .map(BuildDetail::id)
                .or(() -> runningBuild)
                .orElseThrow(() -> new ApiException(
                        ErrorCode.NOT_FOUND,
                        "change " + id + " has no finished build"
                                + (verdict == null ? " yet" : "; its verdict is: " + verdict.message())));
    }
}
