package io.mergeq.cli.verify;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.replay.ReplayPrinter;
import io.mergeq.cli.replay.ReplayResult;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.Verification;
import io.mergeq.verification.log.Promise;
import io.mergeq.verification.log.Violation;
import java.util.List;
import java.util.Objects;

/** A replay together with the verification of its cluster's records, in the form that {@code --json} prints. */
public record VerifiedReplay(@JsonUnwrapped ReplayResult replay, Verification verification) {
    /** Prints both results and returns the exit status. A violation is thrown as a {@link CommandException}. */
    public static int reportResult(ReplayResult replay, Verification recordChecks, OutputOptions output) {
        Violation violation = replay.check().violation();
        Verification verification = recordChecks.withChecks(List.of(CheckResult.of(
                Promise.BUILD_MODEL.id(),
                "workload",
                violation == null,
                Objects.toString(violation, Promise.BUILD_MODEL.description()))));
        output.printResult(new VerifiedReplay(replay, verification), writer -> {
            ReplayPrinter.printMetrics(replay, writer);
            writer.println();
            VerificationOutput.printTable(verification, writer);
        });
        VerificationOutput.rejectStatus(verification, CheckResult.Status.VIOLATED);
        return ExitStatus.SUCCESS;
    }
}
