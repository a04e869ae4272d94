package io.mergeq.cli.cluster;

import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import io.mergeq.codehost.SetupRequirement;
import java.io.PrintWriter;
import java.util.List;

/**
 * The result of {@code mergeq connect} or {@code mergeq disconnect}.
 *
 * @param saved whether the coordinators' configuration files now agree with the command
 */
record SetupReport(List<SetupRequirement.Result> requirements, boolean saved, String message) {
    /** Prints this report, and returns the command's exit status. */
    int printReport(OutputOptions output) {
        output.printResult(this, this::printText);
        return requirements.stream().allMatch(SetupRequirement.Result::isSatisfied)
                ? ExitStatus.SUCCESS
                : ExitStatus.NEGATIVE_RESULT;
    }

    private void printText(PrintWriter writer) {
        if (!requirements.isEmpty()) {
            Table table = new Table("STATE", "REQUIREMENT");
            requirements.forEach(row -> table.addRow(
                    row.state().toString(), row.requirement() + (row.error() == null ? "" : " (" + row.error() + ")")));
            table.printRows(writer);
            writer.println();
        }
        writer.println(message);
    }
}
