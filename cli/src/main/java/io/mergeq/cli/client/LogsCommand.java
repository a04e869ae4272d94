package io.mergeq.cli.client;

import io.mergeq.api.ApiException;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.BuildLog;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.VerdictDetail;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.TerminalText;
import io.mergeq.core.ledger.BuildResult;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq logs}. */
@Command(name = "logs", description = "Print the log of a finished build.")
public final class LogsCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..1",
            paramLabel = "ID",
            description =
                    "A change. Selects the build that decided it, or else its latest failed build, or else its latest finished one.")
    private @Nullable String id;

    @Option(names = "--build", paramLabel = "BUILD", description = "The build to print, such as b12.")
    private @Nullable String build;

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        if (build != null) {
            BuildLog.parseBuildId("--build", build);
        } else if (id == null) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "a change ID or --build is required");
        }
        QueueClient client = clientOptions.createClient();
        String selected = id == null ? Objects.requireNonNull(build) : selectBuild(client.getChange(id));
        BuildLog log = client.getBuildLog(selected);
        output.printResponse(
                log,
                writer -> writer.append(TerminalText.sanitizeLog(log.text())).flush());
        return ExitStatus.SUCCESS;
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
        return change.builds().stream()
                .filter(candidate -> candidate.result() != null)
                .max(Comparator.comparing((BuildDetail candidate) -> candidate.result() == BuildResult.FAILED)
                        .thenComparing(candidate -> candidate.result() == BuildResult.PASSED)
                        .thenComparingLong(BuildDetail::fundedAtMs))
                .map(BuildDetail::id)
                .orElseThrow(() -> new ApiException(
                        ErrorCode.NOT_FOUND,
                        "change " + id + " has no finished build"
                                + (verdict == null ? " yet" : "; its verdict is: " + verdict.message())));
    }
}
