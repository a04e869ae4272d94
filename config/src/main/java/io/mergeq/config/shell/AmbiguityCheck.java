package io.mergeq.config.shell;

import io.mergeq.config.shell.Statement.Command;
import io.mergeq.config.shell.Statement.Pipeline;
import java.util.Set;

/** Refuses the statements of {@code text} that do not say whether a failure is expected. */
record AmbiguityCheck(String text) {
    private static final Set<String> JUMPS = Set.of("break", "continue", "return", "exit");
    private static final Set<String> NO_OPERATIONS = Set.of("true", ":");

    /** {@code last} says that the status of {@code statement} is that of the script. */
    void checkStatement(Statement statement, boolean last) {
        if (last && statement.isBackground()) {
            throw createError(statement.getLastPipeline(), "nothing waits for the status of this job; remove the '&'");
        }
        if (!statement.condition()) {
            for (int index = 0; index < statement.pipelines().size(); index++) {
                checkPipeline(statement, index, last);
            }
        }
    }

    private void checkPipeline(Statement statement, int index, boolean last) {
        Pipeline pipeline = statement.pipelines().get(index);
        boolean handled = index < statement.findFirstUnhandledIndex();
        boolean guardsNext = statement.operators().get(index).equals("&&") && (handled || !last);
        String finalName = statement.getLastPipeline().getLastCommand().getName();
        if (pipeline.searchesCommandOutput() && (pipeline.negated() || guardsNext)) {
            throw createError(
                    pipeline,
                    "a failure before the '|' would count as no match; write the output to a file and search that, or"
                            + " ignore such a failure with 'if COMMAND | grep ...; then ...; fi'");
        }
        if (guardsNext && !handled && !pipeline.isPredicate() && JUMPS.contains(finalName)) {
            throw createError(
                    pipeline,
                    "a failure before '&& " + finalName + "' may be an error or a condition; put '" + finalName
                            + "' on its own line, or write 'if COMMAND; then " + finalName + "; fi'");
        }
        if (handled
                && !NO_OPERATIONS.contains(finalName)
                && pipeline.commands().stream().anyMatch(Command::needsErrexit)) {
            throw createError(
                    pipeline,
                    "before '||', the shell ignores every failure in a block or function but the last; join its"
                            + " commands with '&&', or remove the '||'");
        }
    }

    private IllegalArgumentException createError(Pipeline pipeline, String problem) {
        return ShellScanner.createError(text, pipeline.getEnd(), problem);
    }
}
