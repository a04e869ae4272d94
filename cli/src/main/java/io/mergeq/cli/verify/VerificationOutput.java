package io.mergeq.cli.verify;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.Table;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.Verification;
import java.io.PrintWriter;

/** Turns a {@link Verification} into a command's output and exit status. */
public final class VerificationOutput {
    private VerificationOutput() {}

    public static void printTable(Verification verification, PrintWriter writer) {
        Table table = new Table("CHECK", "RECORDS", "RESULT", "DETAIL");
        verification
                .checks()
                .forEach(check -> table.addRow(check.promise(), check.source(), check.status(), check.detail()));
        table.printRows(writer);
    }

    /** Throws a {@link CommandException} with a negative result if a check has {@code status}. */
    public static void rejectStatus(Verification verification, CheckResult.Status status) {
        for (CheckResult check : verification.checks()) {
            if (check.status() == status) {
                throw new CommandException(
                        ExitStatus.NEGATIVE_RESULT, check.promise() + " is " + status + ": " + check.detail());
            }
        }
    }
}
