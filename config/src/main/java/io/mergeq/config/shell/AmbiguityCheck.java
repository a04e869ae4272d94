package io.mergeq.config.shell;

import io.mergeq.config.shell.Statement.Pipeline;
import io.mergeq.config.shell.Statement.Substitution;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses the constructs of {@code text} that do not say whether a failure is expected, or whose failure
 * {@link ScriptEditor} cannot report.
 *
 * @param errors names the line of the outermost script
 */
record AmbiguityCheck(String text, Functions functions, AbandonedJobs abandonedJobs, ErrorFactory errors) {
    static final String SCRIPT_ON_INPUT =
            "a script on standard input is not checked for failures; pass it to 'bash -c', or run a script file";

    private static final String EXPORTED_FUNCTION =
            "another shell would ignore failures in an exported function; put the function in a script file, or its commands in 'bash -c'";

    private static final String BLOCK_REMEDY =
            ", the shell ignores every failure in a block, function or substitution but the last; join its commands with"
                    + " '&&', end each in a loop with '|| exit', or put them in 'bash -c'";

    private static final Pattern ALL_EXPORT_OPTION = Pattern.compile("(?:^| )([-+])(?:[b-z]*+a|[b-z]*+ allexport)");

    /** The names whose meaning the rewritten script relies on, besides {@link Command#isKnownProgram}. */
    private static final Set<String> RESERVED_NAMES =
            Set.of("wait", "kill", "jobs", "builtin", "command", "local", "true", "sleep", "mktemp");

    interface ErrorFactory {
        IllegalArgumentException createError(int offset, String problem);
    }

    /** How a block's failures are treated. */
    private enum Context {
        /** A statement of the script itself, whose last status is that of the script. */
        TOP_LEVEL,
        REQUIRED,

        /** Like {@link #REQUIRED}, for a subshell or a block after {@code ||}, whose last status is that of the block. */
        BLOCK,
        CONDITION,

        /** Before {@code || true}. */
        IGNORED
    }

    void checkScript(List<Statement> statements) {
        checkBlock(statements, Context.TOP_LEVEL);
        boolean exportsAll = false;
        for (Command command : Statement.streamAllCommands(statements).toList()) {
            String options = command.hasName("set") ? String.join(" ", command.getArguments()) : "";
            Matcher allExport = ALL_EXPORT_OPTION.matcher(options);
            if (allExport.find()) {
                exportsAll = allExport.group(1).equals("-");
            } else if (exportsAll && command.kind() == Command.Kind.FUNCTION_DEFINITION) {
                throw createError(command.start() + 1, "after 'set -a', " + EXPORTED_FUNCTION);
            }
        }
    }

    private void checkBlock(List<Statement> block, Context context) {
        Context innerContext = context == Context.TOP_LEVEL || context == Context.BLOCK ? Context.REQUIRED : context;
        for (int statementIndex = 0; statementIndex < block.size(); statementIndex++) {
            Statement statement = block.get(statementIndex);
            if (abandonedJobs.contains(statement)) {
                throw createError(
                        statement.end(),
                        "nothing waits for the status of this job; add 'wait' or remove the '&'. For a server, write"
                                + " 'COMMAND || true &'");
            }
            boolean isLast = context == Context.TOP_LEVEL && statementIndex == block.size() - 1;
            if (isLast && statement.isBackground() && !statement.ignoresFailure()) {
                throw createError(statement.end(), "nothing waits for the status of this job; remove the '&'");
            }
            Evaluation evaluation = new Evaluation(
                    statement,
                    statement.findFirstUnhandledIndex(),
                    statement.findFirstRequiredIndex(),
                    isLast,
                    context == Context.BLOCK && statementIndex == block.size() - 1);
            for (int index = 0; index < statement.pipelines().size(); index++) {
                Pipeline pipeline = statement.pipelines().get(index);
                boolean isIgnored = index < evaluation.unhandledIndex && statement.ignoresFailure();
                if (innerContext == Context.REQUIRED && !isIgnored) {
                    checkStatus(evaluation, index);
                }
                if (innerContext != Context.IGNORED && !isIgnored) {
                    checkTestedBlocks(evaluation, index);
                }
                checkPipeline(
                        pipeline,
                        isIgnored ? Context.IGNORED : innerContext,
                        index > 0 && index == evaluation.unhandledIndex);
            }
        }
    }

    private record Evaluation(
            Statement statement, int unhandledIndex, int requiredIndex, boolean isLast, boolean endsBlock) {}

    private void checkStatus(Evaluation evaluation, int index) {
        Statement statement = evaluation.statement;
        Pipeline pipeline = statement.pipelines().get(index);
        boolean handled = index < evaluation.unhandledIndex;
        boolean guardsNext = statement.operators().get(index).equals("&&") && (handled || !evaluation.isLast);
        Command finalCommand = statement.getLastPipeline().getLastCommand();
        if (pipeline.searchesCommandOutput() && (pipeline.negated() || guardsNext)) {
            throw createError(
                    pipeline.getEnd(),
                    "a failure before the '|' would count as no match; write the output to a file and search that, or"
                            + " ignore such a failure with 'if COMMAND | grep ...; then ...; fi'");
        }
        if (pipeline.negated() && pipeline.formatsMatches()) {
            throw createError(
                    pipeline.getEnd(),
                    "'!' applies to the command after the '|', and not to the search; end the pipeline with 'grep'");
        }
        boolean failsEitherWay = evaluation.endsBlock
                && finalCommand.hasName("return", "exit")
                && String.join(" ", finalCommand.getArguments()).matches("[1-9]\\d?");
        if (guardsNext
                && !handled
                && !failsEitherWay
                && !pipeline.isPredicate()
                && !pipeline.commands().stream().allMatch(command -> command.hasName("echo", "printf"))
                && finalCommand.hasName("break", "continue", "return", "exit")) {
            String name = finalCommand.getName();
            throw createError(
                    pipeline.getEnd(),
                    "a failure before '&& " + name + "' may be an error or a condition; put '" + name
                            + "' on its own line, or write 'if COMMAND; then " + name + "; fi'");
        }
    }

    /** Bash ignores {@code set -e} in a pipeline whose status is tested. */
    private void checkTestedBlocks(Evaluation evaluation, int index) {
        Pipeline pipeline = evaluation.statement.pipelines().get(index);
        boolean handled = index < evaluation.unhandledIndex;
        if ((index < evaluation.requiredIndex || pipeline.negated())
                && pipeline.commands().stream().anyMatch(functions::needsErrexit)) {
            throw createError(pipeline.getEnd(), (handled ? "before '||'" : "in a condition") + BLOCK_REMEDY);
        }
    }

    private void checkPipeline(Pipeline pipeline, Context context, boolean handlesFailure) {
        Command first = pipeline.commands().get(0);
        boolean startsWithText = first.hasName("echo", "printf") || (first.hasHereDocument() && first.isFilter());
        for (Command command : pipeline.commands()) {
            if (startsWithText && NestedScript.readsScriptFromInput(command.words())) {
                throw createError(command.end(), SCRIPT_ON_INPUT);
            }
            checkBuiltin(command);
            checkSubshells(command);
            for (List<Statement> condition : command.conditions()) {
                if (context != Context.IGNORED && functions.needsErrexit(condition)) {
                    throw createError(condition.get(0).end(), "in a condition" + BLOCK_REMEDY);
                }
                checkPipeStatus(command, condition);
                checkBlock(condition, context == Context.IGNORED ? context : Context.CONDITION);
            }
            Context bodyContext = command.kind() == Command.Kind.FUNCTION_DEFINITION ? Context.REQUIRED : context;
            boolean isBlock = context == Context.REQUIRED
                    && (command.kind() == Command.Kind.SUBSHELL
                            || (handlesFailure && command.kind() == Command.Kind.BLOCK));
            command.bodies().forEach(body -> checkBlock(body, isBlock ? Context.BLOCK : bodyContext));
            command.substitutions().forEach(substitution -> checkSubstitution(command, substitution, context));
            command.nestedScript().ifPresent(script -> checkNestedScript(command, script, context));
        }
    }

    /** The rewritten search in a {@code condition} of {@code command} leaves only one status. */
    private void checkPipeStatus(Command command, List<Statement> condition) {
        List<Pipeline> pipelines = new ArrayList<>();
        condition.forEach(statement -> pipelines.addAll(statement.pipelines()));
        if (pipelines.stream().noneMatch(Pipeline::searchesCommandOutput)) {
            return;
        }
        command.bodies().stream()
                .flatMap(body -> body.stream().limit(1))
                .forEach(statement -> pipelines.add(statement.pipelines().get(0)));
        for (Pipeline pipeline : pipelines) {
            if (pipeline.getLastCommand().streamBlocks().findAny().isEmpty()
                    && text.substring(pipeline.start(), pipeline.getEnd()).contains("PIPESTATUS")) {
                throw createError(
                        pipeline.getEnd(),
                        "PIPESTATUS is not set after 'if COMMAND | grep'; write the output to a file and search that");
            }
        }
    }

    /** Only the subshell that starts a job can get its status. */
    private void checkSubshells(Command command) {
        boolean isSubshell = command.kind() == Command.Kind.SUBSHELL;
        if ((isSubshell && functions.abandonsJob(command.bodies().get(0)))
                || command.substitutions().stream()
                        .map(Substitution::statements)
                        .anyMatch(functions::abandonsJob)
                || command.nestedScript().stream()
                        .anyMatch(script -> script.startsShell() && functions.abandonsJob(script.statements()))) {
            throw createError(
                    command.end(),
                    "nothing waits for the status of a job in this subshell; add 'wait' to it. For a server, write 'COMMAND || true &'");
        }
    }

    private void checkSubstitution(Command consumer, Substitution substitution, Context context) {
        boolean isRequired = context != Context.IGNORED
                && !substitution.statements().stream().allMatch(Statement::ignoresFailure);
        if (substitution.opener() == '<'
                && isRequired
                && consumer.stopsReadingEarly()
                && !Statement.streamCommands(substitution.statements()).allMatch(Command::isTextUtility)) {
            throw createError(
                    substitution.end(),
                    "this '<(...)' may be a server or a command whose status matters; write '<(SERVER || true)', or"
                            + " '<<<\"$(COMMAND)\"'");
        }
        if (substitution.opener() == '>'
                && isRequired
                && !Statement.streamCommands(substitution.statements())
                        .allMatch(command -> command.hasName("tee", "cat"))) {
            throw createError(substitution.end(), "nothing waits for the status of '>(...)'; use a pipe or a file");
        }
        checkBlock(substitution.statements(), context);
    }

    private void checkBuiltin(Command command) {
        List<String> arguments = command.getArguments();
        if (command.kind() == Command.Kind.FUNCTION_DEFINITION) {
            String name = Functions.getName(command);
            if (RESERVED_NAMES.contains(name) || Command.isKnownProgram(name) || name.startsWith("mergeq_")) {
                throw createError(
                        command.start() + 1, "the function '" + name + "' hides a standard command; rename it");
            }
        } else if (command.hasComputedName()
                && isOuterExpansion(command.words().get(Command.findNameIndex(command.words())))) {
            throw createError(
                    command.end(),
                    "a script in a variable is not checked for failures; write its commands in single quotes, or run a"
                            + " script file");
        } else if (command.hasName("alias", "coproc", "disown", "enable", "select")) {
            throw createError(command.end(), "'" + command.getName() + "' is not supported; run a script file instead");
        } else if (command.hasName("wait", "kill", "exit", "exec", "trap")
                && Command.findNameIndex(command.words()) > 0) {
            throw createError(command.end(), "write '" + command.getName() + "' without 'command' or 'builtin'");
        } else if (command.setsLastPipe()) {
            throw createError(command.end(), "'lastpipe' is not supported; write 'while ...; done < <(COMMAND)'");
        } else if (!functions.isEmpty() && command.exportsFunction()) {
            throw createError(command.end(), EXPORTED_FUNCTION);
        } else if (command.hasName("wait") && arguments.stream().anyMatch(word -> word.matches("-(?![nf-]$).*"))) {
            throw createError(command.end(), "'wait' supports only the options -n and -f; write 'wait PID'");
        } else if (command.hasName("trap")
                && arguments.stream().anyMatch(word -> word.matches("(?i)(SIG)?USR[12]|1[02]"))) {
            throw createError(command.end(), "SIGUSR1 and SIGUSR2 report failed substitutions; use another signal");
        }
    }

    private void checkNestedScript(Command command, NestedScript script, Context context) {
        boolean isOtherShell = script.startsShell() && script.kind() != NestedScript.Kind.BASH;
        if (isOtherShell && context != Context.IGNORED && !script.isPortable()) {
            throw createError(
                    command.end(),
                    "this shell would ignore some failures of its script; use only simple commands joined with '&&', use"
                            + " 'bash -c' (and only the placeholder {} for xargs), or run a script file");
        }
        if (script.kind() == NestedScript.Kind.TRAP
                && command.getArguments().stream().anyMatch("ERR"::equalsIgnoreCase)
                && functions.mayExitWithZero(script.statements())) {
            throw createError(command.end(), "this trap may exit with status 0; write 'exit 1', or remove the 'exit'");
        }
        if (!isOtherShell || context != Context.IGNORED) {
            Context innerContext = script.kind() == NestedScript.Kind.EVAL && context != Context.REQUIRED
                    ? context
                    : Context.TOP_LEVEL;
            ErrorFactory innerErrors = (offset, problem) -> createError(
                    script.outerPositions()
                            .get(Math.min(offset, script.text().length() - 1))
                            .offset(),
                    problem);
            new AmbiguityCheck(script.text(), functions, abandonedJobs, innerErrors)
                    .checkBlock(script.statements(), innerContext);
        }
    }

    /** Returns whether the enclosing script supplies {@code word}, which this script's shell then parses as code. */
    private boolean isOuterExpansion(Word word) {
        return text.charAt(word.start()) == Word.EXPANSION;
    }

    private IllegalArgumentException createError(int offset, String problem) {
        return errors.createError(offset, problem);
    }
}
