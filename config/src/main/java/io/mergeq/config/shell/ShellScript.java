package io.mergeq.config.shell;

import io.mergeq.config.shell.Statement.Command;
import io.mergeq.config.shell.Statement.Pipeline;
import io.mergeq.config.shell.Statement.Substitution;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Turns a configured command into a script for {@code bash --posix} that ends at the first failure which it does not handle.
 *
 * <p>{@code set -e -o pipefail} alone ignores failures before {@code &&}, after {@code !} and in most substitutions, and
 * takes SIGPIPE for a failure. This class inserts text around those constructs. It adds no line, so the line numbers in
 * Bash's messages stay right.
 */
public final class ShellScript {
    /**
     * SIGPIPE gives the status 141, and {@code kill} 143. {@code mergeq_jobs} maps the process id of each background job to
     * that of its shell, so that {@code wait} without an argument can report failed jobs.
     */
    private static final String PRELUDE = """
            set -e -o pipefail;
            mergeq_return() { return "$1"; };
            mergeq_drain_input() { command cat <&0 >/dev/null 2>&1 & };
            mergeq_accept_status() { case $1 in 141|"$2") ;; *) return "$1";; esac; };
            mergeq_report_failure() { case $?:$- in 0:*|141:*) ;; *e*) kill -USR1 $$;; esac; };
            wait() {
              local pid status=0;
              for pid; do case $pid in [0-9]*) unset "mergeq_jobs[$pid]";; esac; done;
              if [ $# != 0 ]; then builtin wait "$@"; return; fi;
              for pid in "${!mergeq_jobs[@]}"; do
                [ "${mergeq_jobs[$pid]}" != $BASHPID ] || wait $pid || mergeq_accept_status $? 143 || status=$?;
              done;
              return $status;
            };
            trap 'echo "mergeq: a command substitution failed" >&2; exit 1' USR1;
            """.replace('\n', ' ');

    private static final String REPEAT_STATUS = "; mergeq_return $?";

    private final Map<Integer, String> prefixesByOffset = new HashMap<>();
    private final Map<Integer, String> suffixesByOffset = new HashMap<>();

    private final String text;

    private ShellScript(String text) {
        this.text = text;
    }

    /** Throws an {@link IllegalArgumentException} with the line and the fix if {@code command} is invalid or ambiguous. */
    public static String createScript(String command) {
        String text = command.lines().collect(Collectors.joining("\n", "", "\n"));
        List<Statement> statements = ShellParser.parseScript(text);
        if (statements.isEmpty()) {
            throw new IllegalArgumentException("must contain a command, not only comments");
        }
        ShellScript script = new ShellScript(text);
        for (int index = 0; index < statements.size(); index++) {
            new AmbiguityCheck(text).checkStatement(statements.get(index), index == statements.size() - 1);
            script.editStatement(statements.get(index));
        }
        return PRELUDE + script.applyEdits();
    }

    private void editStatement(Statement statement) {
        for (int index = 0; index < statement.pipelines().size(); index++) {
            Pipeline pipeline = statement.pipelines().get(index);
            if (!statement.condition() && index >= statement.findFirstUnhandledIndex()) {
                pipeline.commands().forEach(this::editSubstitutions);
            }
            if (!statement.condition()) {
                pipeline.commands()
                        .forEach(command ->
                                NestedScript.findScript(command, text).ifPresent(this::editNestedScript));
            }
            if (statement.condition() && pipeline.searchesCommandOutput()) {
                // With pipefail, "if lint | grep -q error" would be false whenever lint reports an error.
                wrapRange(pipeline.start(), pipeline.getEnd(), "(set +o pipefail; ", ")");
            } else {
                editPipes(pipeline.commands());
            }
            if (pipeline.negated() && !statement.condition()) {
                wrapRange(pipeline.start(), pipeline.getEnd(), "{ ", REPEAT_STATUS + "; }");
            }
        }
        if (statement.isBackground()) {
            wrapRange(statement.end(), statement.end(), "", " mergeq_jobs[$!]=$BASHPID; ");
        } else if (!statement.condition()) {
            editAndOperators(statement);
        }
    }

    private void editNestedScript(NestedScript nested) {
        ShellScript script = new ShellScript(nested.text());
        List<Statement> statements = ShellParser.parseScript(nested.text());
        for (int index = 0; index < statements.size(); index++) {
            Statement statement = statements.get(index);
            new AmbiguityCheck(nested.text())
                    .checkStatement(statement, index == statements.size() - 1 && !statement.isBackground());
            script.editStatement(statement);
        }
        if (nested.startsShell()) {
            script.wrapRange(0, 0, "set -o posix; " + PRELUDE, "");
        }
        for (int offset = 0; offset < nested.text().length(); offset++) {
            int outerOffset = nested.outerOffsets().get(offset);
            wrapRange(outerOffset, outerOffset, nested.escapeText(script.getInsertion(offset)), "");
        }
    }

    /** A filter may end by SIGPIPE. Any other command runs to its end, because the rest of its output is discarded. */
    private void editPipes(List<Command> commands) {
        for (int index = 0; index < commands.size(); index++) {
            Command command = commands.get(index);
            if (index > 0 && !commands.get(index - 1).isFilter()) {
                wrapRange(command.start(), command.end(), "(trap mergeq_drain_input EXIT; ", ")");
            }
            if (index < commands.size() - 1 && command.isFilter()) {
                String noMatchStatus = command.isGrep() ? "1" : "''";
                wrapRange(
                        command.start(),
                        command.end(),
                        "{ ( ",
                        " ) || mergeq_accept_status $? " + noMatchStatus + "; }");
            }
        }
    }

    /** Turns {@code a && b} into {@code a; mergeq_return $? && b}. Leading predicates remain conditions. */
    private void editAndOperators(Statement statement) {
        List<Pipeline> pipelines = statement.pipelines();
        int firstIndex = statement.findFirstUnhandledIndex();
        int index = firstIndex;
        while (index < pipelines.size() - 1 && pipelines.get(index).isPredicate()) {
            index++;
        }
        for (Pipeline pipeline : pipelines.subList(index, pipelines.size() - 1)) {
            wrapRange(pipeline.start(), pipeline.getEnd(), "", REPEAT_STATUS);
        }
        if (index > firstIndex && index < pipelines.size() - 1) {
            wrapRange(pipelines.get(index).start(), statement.getLastPipeline().getEnd(), "{ ", "; }");
        }
    }

    /** Bash reports only the last substitution of a command that has no name, such as an assignment. */
    private void editSubstitutions(Command command) {
        List<Substitution> substitutions = command.substitutions();
        int reportedCount = command.words().isEmpty() && !substitutions.isEmpty() ? 1 : 0;
        for (Substitution substitution : substitutions.subList(0, substitutions.size() - reportedCount)) {
            if (!mayFail(substitution)) {
                wrapRange(substitution.start(), substitution.start(), "trap mergeq_report_failure EXIT; ", "");
            }
        }
    }

    /** Bash itself reads the file of {@code $(<file)}, but only if the substitution holds nothing else. */
    private static boolean mayFail(Substitution substitution) {
        return substitution.text().matches("(?s)\\s*<.*|.*2> ?/dev/null.*")
                || substitution.statements().stream()
                        .anyMatch(statement -> statement.pipelines().stream().anyMatch(Pipeline::isPredicate));
    }

    /** A later call wraps the text that earlier ones inserted at the same offsets. */
    private void wrapRange(int start, int end, String prefix, String suffix) {
        prefixesByOffset.merge(start, prefix, (inner, outer) -> outer + inner);
        suffixesByOffset.merge(end, suffix, String::concat);
    }

    private String getInsertion(int offset) {
        return suffixesByOffset.getOrDefault(offset, "") + prefixesByOffset.getOrDefault(offset, "");
    }

    private String applyEdits() {
        StringBuilder result = new StringBuilder();
        for (int offset = 0; offset < text.length(); offset++) {
            result.append(getInsertion(offset)).append(text.charAt(offset));
        }
        return result.toString();
    }
}
