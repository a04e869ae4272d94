package io.mergeq.config.shell;

import io.mergeq.config.shell.Statement.Pipeline;
import io.mergeq.config.shell.Statement.Substitution;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Inserts calls of the {@link Prelude}'s functions into a script. It adds no line, so the line numbers in Bash's messages
 * stay right. It puts no {@code ||} after a block that needs {@code set -e}, because that turns the option off.
 */
final class ScriptEditor {
    /** Its last argument keeps the value of {@code $_}. */
    private static final String REPEAT_STATUS = "; mergeq_return $? \"$_\"";

    /** After a success, this runs no command, and so keeps {@code PIPESTATUS}. */
    private static final String REPEAT_FAILURE = "; case $? in (0) ;; (*) mergeq_return $? \"$_\";; esac";

    /** A word whose expansion has no side effect. */
    private static final Pattern REPEATABLE_WORD = Pattern.compile("[-\\w.:${}\"'@*#%/]+");

    private static final Pattern STATUS_PARAMETER = Pattern.compile("\\$\\{?(\\?|PIPESTATUS)");

    private final Map<Integer, String> prefixesByOffset = new HashMap<>();
    private final Map<Integer, String> suffixesByOffset = new HashMap<>();
    private final String text;
    private final Functions functions;

    /** A job that an earlier release accepted may have these. They are taken for servers. */
    private final AbandonedJobs abandonedJobs;

    /** Whether the script itself sets that option in the shell or subshell that is being edited. */
    private boolean setsPipefail;

    private int insertedLength;
    private int substitutionDepth;

    /**
     * Where a block is.
     *
     * @param reportsSubstitutions false before {@code || true}, and in the condition of a loop, which may poll
     * @param allowsFalse whether it is in a substitution that supplies arguments, where a predicate may be false
     */
    private record Context(boolean isCondition, boolean reportsSubstitutions, boolean allowsFalse) {
        static final Context DEFAULT = new Context(false, true, false);
    }

    private ScriptEditor(String text, Functions functions, AbandonedJobs abandonedJobs, boolean setsPipefail) {
        this.setsPipefail = setsPipefail;
        this.text = text;
        this.functions = functions;
        this.abandonedJobs = abandonedJobs;
    }

    static String editScript(
            String text, List<Statement> statements, Functions functions, AbandonedJobs abandonedJobs) {
        ScriptEditor editor = new ScriptEditor(text, functions, abandonedJobs, false);
        editor.editBlock(statements, Context.DEFAULT);
        Statement last = statements.get(statements.size() - 1);
        // If it is the only statement, a command that ran nothing would pass.
        if (statements.size() > 1 && !last.isBackground() && last.runsOptionalFile()) {
            editor.convertToIf(last);
        }
        StringBuilder result = new StringBuilder(Prelude.TEXT);
        for (int offset = 0; offset < text.length(); offset++) {
            result.append(editor.getInsertion(offset)).append(text.charAt(offset));
        }
        return result.toString();
    }

    private void editBlock(List<Statement> block, Context context) {
        boolean outerSetsPipefail = setsPipefail;
        setsPipefail |= Statement.setsPipefail(block);
        for (int index = 0; index < block.size(); index++) {
            Statement statement = block.get(index);
            String nextPipeline = index + 1 < block.size() ? getFirstPipelineText(block.get(index + 1)) : "";
            if (context.allowsFalse && STATUS_PARAMETER.matcher(nextPipeline).find()) {
                // The next statement reads the status, so a false predicate must not get status 0.
                editStatement(statement, new Context(context.isCondition, context.reportsSubstitutions, false));
                if (!nextPipeline.contains("PIPESTATUS")) {
                    keepFalseStatus(statement);
                }
            } else {
                editStatement(statement, context);
            }
        }
        setsPipefail = outerSetsPipefail;
    }

    private String getFirstPipelineText(Statement statement) {
        Pipeline first = statement.pipelines().get(0);
        return text.substring(first.start(), first.getEnd());
    }

    /** Lets the shell continue after a false predicate or a lookup without a result, with that status in {@code $?}. */
    private void keepFalseStatus(Statement statement) {
        Pipeline pipeline = statement.getLastPipeline();
        if (statement.pipelines().size() > 1
                || statement.isBackground()
                || pipeline.negated()
                || pipeline.commands().stream().anyMatch(functions::needsErrexit)) {
            return;
        }
        findFalseStatuses(pipeline.getLastCommand(), /* isLast= */ true)
                .ifPresent(statuses -> wrapRange(
                        pipeline.start(),
                        pipeline.getEnd(),
                        "",
                        " || mergeq_keep_status '" + statuses + "' \"${PIPESTATUS[@]}\" && :"));
    }

    /** Returns the statuses of {@code command} that mean "false" or "absent". {@code isLast} says that it ends its pipeline. */
    private Optional<String> findFalseStatuses(Command command, boolean isLast) {
        if (command.isSilentLookup(text)) {
            return Optional.of("1 2 128");
        }
        return isLast && command.isPredicate() ? Optional.of("1") : Optional.empty();
    }

    private void editStatement(Statement statement, Context context) {
        List<Pipeline> pipelines = statement.pipelines();
        int unhandledIndex = statement.findFirstUnhandledIndex();
        int requiredIndex = statement.findFirstRequiredIndex();
        boolean allowsFalse = context.allowsFalse && !context.isCondition;
        for (int index = 0; index < pipelines.size(); index++) {
            boolean isIgnored = index < unhandledIndex && statement.ignoresFailure();
            Command last = pipelines.get(index).getLastCommand();
            if ((index < unhandledIndex || context.isCondition) && last.hasName(".", "source")) {
                // In POSIX mode, a missing file would end the shell.
                wrapRange(last.words().get(0).start(), last.words().get(0).start(), "command ", "");
            }
            editPipeline(
                    pipelines.get(index),
                    new Context(
                            context.isCondition,
                            context.reportsSubstitutions && !isIgnored,
                            allowsFalse && index == pipelines.size() - 1));
        }
        // This turns "a && b" into "a; mergeq_return $? && b". Leading predicates remain conditions.
        for (Pipeline pipeline : pipelines.subList(requiredIndex, pipelines.size() - 1)) {
            wrapRange(
                    pipeline.start(),
                    pipeline.getEnd(),
                    "",
                    text.contains("PIPESTATUS") ? REPEAT_FAILURE : REPEAT_STATUS);
        }
        int end = statement.getLastPipeline().getEnd();
        if (requiredIndex > unhandledIndex) {
            wrapRange(pipelines.get(requiredIndex).start(), end, "{ ", "; }");
            if (allowsFalse) {
                convertToIf(statement);
            }
        }
        if (statement.isBackground()) {
            editJob(statement);
        }
    }

    /** Turns {@code p && a} into {@code if p; then : && a; fi}, where {@code p} are the leading conditions. */
    private void convertToIf(Statement statement) {
        List<Pipeline> pipelines = statement.pipelines();
        int end = statement.getLastPipeline().getEnd();
        wrapRange(
                pipelines.get(0).start(),
                pipelines.get(statement.findFirstRequiredIndex() - 1).getEnd(),
                "if ",
                "; then :");
        wrapRange(end, end, "", "; fi");
    }

    /** A job is one process, so that its process id gives its whole status. */
    private void editJob(Statement statement) {
        List<Pipeline> pipelines = statement.pipelines();
        Pipeline first = pipelines.get(0);
        boolean startsWithProgram = first.commands().size() == 1 && !functions.runsShellCode(first.getLastCommand());
        String mark = statement.ignoresFailure() ? "ignored" : abandonedJobs.contains(statement) ? "abandoned" : "''";
        String registration = " mergeq_add_job " + mark + "; ";
        if (startsWithProgram && pipelines.size() == 2 && statement.ignoresFailure()) {
            // For "server || true &", $! must be the server and not a subshell, so that "kill $!" ends it.
            wrapRange(statement.end(), statement.end(), "", " fi; ");
            wrapRange(first.start(), first.getEnd(), "", " &" + registration + "if ((0)); then :");
            return;
        }
        if (!startsWithProgram || pipelines.size() > 1) {
            wrapRange(first.start(), statement.getLastPipeline().getEnd(), " ( ", " )");
        }
        wrapRange(statement.end(), statement.end(), "", registration);
    }

    private void editPipeline(Pipeline pipeline, Context context) {
        Command last = pipeline.getLastCommand();
        if (pipeline.negated()
                && !context.isCondition
                && last.hasName("grep", "egrep", "fgrep", "rg")
                && Command.findNameIndex(last.words()) == 0) {
            // Without -q, grep exits with status 2 for a missing file even if another file matches.
            int offset = last.words().get(0).start();
            wrapRange(offset, offset, "mergeq_search ", "");
        }
        pipeline.commands().forEach(command -> editCommand(command, context));
        for (Command command : pipeline.commands()) {
            boolean isLast = command.start() == last.start();
            if (context.allowsFalse && !pipeline.negated()) {
                // xargs(1) and find(1) have one status for a grep without a match and for one with an error.
                command.findStartedGrep()
                        .ifPresent(grep -> wrapRange(grep.start(), grep.start(), formatGrepWrapper(command, grep), ""));
            }
            boolean allowsAbsence = pipeline.negated() ? !isLast && !context.isCondition : context.allowsFalse;
            if (allowsAbsence) {
                findFalseStatuses(command, isLast).ifPresent(statuses -> acceptStatus(command, statuses));
            }
        }
        boolean isSearch = context.isCondition && pipeline.searchesCommandOutput();
        if (isSearch && !setsPipefail) {
            // With pipefail, "if lint | grep -q error" would be false whenever lint reports an error.
            wrapRange(pipeline.start(), pipeline.getEnd(), " (set +o pipefail; ", ")");
        } else {
            editPipes(pipeline.commands());
        }
        if (isSearch && setsPipefail && context.reportsSubstitutions) {
            // After a failure and a match, either branch may be the one that hides the failure.
            wrapRange(pipeline.start(), pipeline.getEnd(), "{ ", "; mergeq_check_search \"${PIPESTATUS[@]}\"; }");
        }
        if (pipeline.negated() && !context.isCondition) {
            String check = last.isGrep() ? "; mergeq_require_no_match \"${PIPESTATUS[@]}\"" : REPEAT_STATUS;
            wrapRange(pipeline.start(), pipeline.getEnd(), "{ ", check + "; }");
        }
    }

    private void editCommand(Command command, Context context) {
        editSubstitutions(command, context);
        Context conditionContext =
                new Context(true, context.reportsSubstitutions && command.kind() != Command.Kind.LOOP, false);
        command.conditions().forEach(condition -> editBlock(condition, conditionContext));
        Context bodyContext = command.kind() == Command.Kind.FUNCTION_DEFINITION ? Context.DEFAULT : context;
        command.bodies().forEach(body -> editBlock(body, bodyContext));
        command.nestedScript().ifPresent(script -> editNestedScript(command, script, context));
        List<String> arguments = command.getArguments();
        boolean endsShell = command.hasName("exit") || (command.hasName("exec") && !arguments.isEmpty());
        if (endsShell) {
            int nameStart = command.words().get(0).start();
            wrapRange(nameStart, nameStart, "mergeq_", "");
        } else if (command.hasName(".", "source") && !arguments.isEmpty()) {
            Word file = command.words().get(command.words().size() - arguments.size());
            searchWorkingDirectory(file);
            // POSIX mode refuses a function such as run-tests, but only it ends the shell after an arithmetic error.
            String source = text.substring(file.start(), file.getEnd());
            String operand = REPEATABLE_WORD.matcher(source).matches() ? source : "";
            wrapRange(
                    command.start(),
                    command.end(),
                    "{ mergeq_start_source " + operand + " && :; ",
                    "; mergeq_end_source; }");
        } else if (evaluatesOnlyOutput(command)) {
            wrapRange(
                    command.start(),
                    command.end(),
                    "{ mergeq_start_eval ",
                    " && :; eval \"${mergeq_words[@]}\"; mergeq_end_source; }");
        } else if (command.kind() == Command.Kind.FUNCTION_DEFINITION
                && !Functions.getName(command).matches("\\w+")) {
            wrapRange(command.start(), command.end(), "{ set +o posix; ", "; set -o posix; }");
        } else if (command.hasName("trap")
                && !arguments.isEmpty()
                && !arguments.get(0).matches("-[lp]")) {
            wrapRange(command.start(), command.end(), "{ ", "; mergeq_extend_exit_trap; }");
        }
        if (substitutionDepth > 0 && command.hasHereDocument()) {
            // In a substitution, Bash 5.2 drops the next ';' after a here-document, unless a redirection comes first.
            wrapRange(command.start(), command.end(), "{ ", REPEAT_STATUS + " >&1; }");
        }
        if (endsShell) {
            wrapRange(command.start(), command.end(), "{ ", Prelude.EXIT + "; }");
        }
    }

    /** Returns whether {@code command} is {@code eval "$(PROGRAM)"}, whose text counts as a sourced file. */
    private static boolean evaluatesOnlyOutput(Command command) {
        List<Word> words = command.words();
        return command.hasName("eval")
                && words.size() == 2
                && words.get(1).isCommandOutput()
                && words.get(0).start() == command.start()
                && words.get(1).getEnd() == command.end();
    }

    /** POSIX mode does not search the working directory for a sourced file. */
    private void searchWorkingDirectory(Word file) {
        String source = text.substring(file.start(), file.getEnd());
        if (file.value().contains("/") || source.startsWith("<(")) {
            return;
        }
        if (REPEATABLE_WORD.matcher(source).matches()) {
            wrapRange(file.start(), file.start(), "\"$(mergeq_print_source_prefix " + source + ")\"", "");
        } else {
            wrapRange(
                    file.start(), file.getEnd(), "\"$(set -- ", "; echo \"$(mergeq_print_source_prefix \"$@\")$*\")\"");
        }
    }

    private void editNestedScript(Command command, NestedScript script, Context context) {
        if (script.startsShell() && (script.kind() != NestedScript.Kind.BASH || script.isPortable())) {
            return;
        }
        ScriptEditor editor = new ScriptEditor(
                script.text(),
                functions,
                abandonedJobs,
                script.startsShell() ? command.hasPipefailOption() : setsPipefail);
        editor.editBlock(script.statements(), script.kind() == NestedScript.Kind.EVAL ? context : Context.DEFAULT);
        script.shell().ifPresent(shell -> {
            editor.wrapRange(0, 0, "set -o posix; " + Prelude.TEXT, "");
            if (Command.getProgramName(shell).equals("sh")) {
                int offset = shell.positions().get(shell.value().length() - 2).offset();
                wrapRange(offset, offset, "ba", "");
            }
        });
        for (int offset = 0; offset < script.text().length(); offset++) {
            insertIntoWord(script.outerPositions().get(offset), editor.getInsertion(offset));
        }
    }

    /** A filter may end by SIGPIPE. Any other command runs to its end, because the rest of its output is discarded. */
    private void editPipes(List<Command> commands) {
        for (int index = 0; index < commands.size(); index++) {
            Command command = commands.get(index);
            if (index > 0 && !commands.get(index - 1).isFilter()) {
                addStatusHandler(command.start(), command.end(), "mergeq_drain_input");
            } else if (commands.size() > 1 && functions.runsShellCode(command)) {
                // Bash runs the EXIT trap of an explicit subshell only.
                wrapRange(command.start(), command.end(), " ( ", " )");
            }
            if (index < commands.size() - 1 && command.isFilter()) {
                acceptStatus(command, command.isGrep() ? "141 1" : "141");
            }
        }
    }

    /** Bash reports only the last command substitution of a command that has no name, such as an assignment. */
    private void editSubstitutions(Command command, Context context) {
        List<Substitution> substitutions = command.substitutions();
        for (int index = 0; index < substitutions.size(); index++) {
            Substitution substitution = substitutions.get(index);
            boolean isReportedByBash = command.kind() == Command.Kind.SIMPLE
                    && command.words().isEmpty()
                    && index == substitutions.size() - 1
                    && !substitution.isProcessSubstitution();
            substitutionDepth++;
            editBlock(substitution.statements(), new Context(false, context.reportsSubstitutions, !isReportedByBash));
            substitutionDepth--;
            if (!isReportedByBash && context.reportsSubstitutions) {
                reportFailure(substitution);
            }
        }
    }

    private void reportFailure(Substitution substitution) {
        List<Command> commands =
                Statement.streamCommands(substitution.statements()).toList();
        int start = substitution.start();
        int end = substitution.end();
        if (commands.isEmpty()
                || (substitution.statements().size() == 1 && commands.get(0).hasName("jobs"))) {
            // A further subshell would have no jobs.
            return;
        }
        if (commands.size() == 1
                && text.startsWith("<", commands.get(0).start())
                && commands.get(0).words().isEmpty()) {
            // Bash itself reads the file of $(<file), but only if the substitution holds nothing else.
            wrapRange(start, start, "cat ", "");
        }
        boolean mayBeCutOff =
                substitution.isProcessSubstitution() && commands.stream().allMatch(Command::isFilter);
        addStatusHandler(start, end, "mergeq_report_failure" + (mayBeCutOff ? " 141" : ""));
        if (substitution.opener() == '<'
                && !mayBeCutOff
                && !substitution.statements().stream().allMatch(Statement::ignoresFailure)) {
            // The reader gets no output before the status is reported, so it cannot end the script earlier.
            wrapRange(end, end, "", " | mergeq_buffer_input");
        }
    }

    private void acceptStatus(Command command, String statuses) {
        String handler = "mergeq_accept_status " + statuses;
        if (functions.needsErrexit(command)) {
            addStatusHandler(command.start(), command.end(), handler);
        } else if (command.kind() == Command.Kind.EXPRESSION) {
            // A subshell would discard the expression's assignments.
            wrapRange(command.start(), command.end(), "{ ", " || " + handler + "; }");
        } else {
            wrapRange(command.start(), command.end(), "{ ( ", " ) || " + handler + "; }");
        }
    }

    /** Runs a range in a subshell, in which {@code set -e} still applies, and then {@code handler} whatever its status. */
    private void addStatusHandler(int start, int end, String handler) {
        wrapRange(
                start, end, " ( mergeq_suspend_errexit && :; ( mergeq_resume_errexit && :; ", " ); " + handler + " )");
    }

    private void insertIntoWord(Word.Position position, String insertion) {
        if (!insertion.isEmpty()) {
            wrapRange(position.offset(), position.offset(), "", position.quoteText(insertion));
        }
    }

    /** A later call wraps the text that earlier ones inserted at the same offsets. */
    private void wrapRange(int start, int end, String prefix, String suffix) {
        insertedLength += prefix.length() + suffix.length();
        ShellScript.checkScriptSize(insertedLength);
        prefixesByOffset.merge(start, prefix, (inner, outer) -> outer + inner);
        suffixesByOffset.merge(end, suffix, String::concat);
    }

    private String getInsertion(int offset) {
        return suffixesByOffset.getOrDefault(offset, "") + prefixesByOffset.getOrDefault(offset, "");
    }

    /** xargs(1) would replace the placeholder {@code @} in the wrapper too, so that one gets the character from printf(1). */
    private static String formatGrepWrapper(Command command, Word grep) {
        boolean hasAtSign = command.words().stream()
                .anyMatch(word -> word.start() < grep.start() && word.value().contains("@"));
        String call = hasAtSign ? "eval \"\\\"\\$$(printf \\\\100)\\\"\"" : "\"$@\"";
        return "/bin/sh -c '" + call + " || [ $? = 1 ]' sh ";
    }
}
