package io.mergeq.config.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Turns a configured command into a script for {@code bash --posix} that ends at the first failure which it does not handle.
 *
 * <p>{@code set -e -o pipefail} alone ignores failures before {@code &&}, after {@code !}, in background jobs and in most
 * substitutions, and takes SIGPIPE for a failure. {@link ScriptEditor} inserts text around those constructs, and
 * {@link AmbiguityCheck} refuses the ones for which no insertion is exact.
 */
public final class ShellScript {
    private static final int MAX_COMMAND_LENGTH = 64 << 10;

    /** A script is passed as one argument, which Linux limits to 128 KiB. */
    private static final int MAX_SCRIPT_BYTES = 120 << 10;

    private static final int MAX_FUNCTION_COUNT = 100;

    private static final Pattern LAUNCHER = Pattern.compile("(.*/)?(exec|env|sh|bash|python[\\d.]*)|\\w+=.*");

    private ShellScript() {}

    /** Throws an {@link IllegalArgumentException} with the line and the fix if {@code command} is invalid or ambiguous. */
    public static String createScript(String command) {
        return createScript(command, /* refusesAmbiguity= */ true);
    }

    /**
     * Returns a script for a job that an earlier release may have accepted. If this release refuses {@code command}, the
     * script may miss a failure, but it lets the change that repairs the job be built.
     */
    public static String createJobScript(String command) {
        try {
            return createScript(command, /* refusesAmbiguity= */ false);
        } catch (IllegalArgumentException e) {
            return "set -e -o pipefail; " + normalizeLines(command);
        }
    }

    /** Returns the refusal if {@link #createJobScript} would miss failures that an earlier release reports. */
    public static Optional<String> findJobRefusal(String command) {
        try {
            createScript(command, /* refusesAmbiguity= */ false);
            return Optional.empty();
        } catch (IllegalArgumentException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Returns whether {@code command} only starts one program, so that no failure can make its shell omit a step. */
    public static boolean runsOneProgram(String command) {
        return findOnlyProgram(command).isPresent();
    }

    /** Returns the prefix of a script from which a recipe learns whether it is the whole {@code command}. */
    public static String formatProgramExport(String command) {
        return "export MERGEQ_COMMAND_PROGRAM=" + findOnlyProgram(command).orElse("") + "; ";
    }

    /** Returns the source text of the word that names the program, or the script of an interpreter. */
    private static Optional<String> findOnlyProgram(String command) {
        String text = normalizeLines(command);
        List<Command> commands;
        try {
            commands =
                    Statement.streamAllCommands(ShellParser.parseScript(text)).toList();
        } catch (IllegalArgumentException e) {
            return Optional.empty();
        }
        if (commands.size() != 1 || commands.get(0).hasName("", ".", "source", "eval")) {
            return Optional.empty();
        }
        return commands.get(0).words().stream()
                .filter(word -> !LAUNCHER.matcher(word.value()).matches())
                .findFirst()
                .map(word -> text.substring(word.start(), word.getEnd()));
    }

    private static String normalizeLines(String command) {
        return command.lines().collect(Collectors.joining("\n", "", "\n"));
    }

    private static String createScript(String command, boolean refusesAmbiguity) {
        if (command.length() > MAX_COMMAND_LENGTH) {
            throw createSizeError();
        }
        if (command.indexOf(Word.EXPANSION) >= 0) {
            throw new IllegalArgumentException("must not contain the character U+0000");
        }
        String text = normalizeLines(command);
        List<Statement> statements = ShellParser.parseScript(text);
        if (statements.isEmpty()) {
            throw new IllegalArgumentException("must contain a command, not only comments");
        }
        List<Command> commands = Statement.streamAllCommands(statements).toList();
        List<Command> definitions = commands.stream()
                .filter(candidate -> candidate.kind() == Command.Kind.FUNCTION_DEFINITION)
                .toList();
        if (definitions.size() > MAX_FUNCTION_COUNT) {
            throw createSizeError();
        }
        Functions functions = new Functions(definitions);
        AbandonedJobs abandonedJobs = new AbandonedJobs(text, statements);
        // Another shell would lack the functions that an edited, exported function calls, and an edited pipeline ends
        // in a subshell.
        if (refusesAmbiguity
                || commands.stream().anyMatch(candidate -> candidate.exportsFunction() || candidate.setsLastPipe())) {
            new AmbiguityCheck(
                            text,
                            functions,
                            abandonedJobs,
                            (offset, problem) -> ShellScanner.createError(text, offset, problem))
                    .checkScript(statements);
        }
        String script = ScriptEditor.editScript(text, statements, functions, abandonedJobs);
        checkScriptSize(script.getBytes(UTF_8).length);
        return script;
    }

    static void checkScriptSize(int byteCount) {
        if (byteCount > MAX_SCRIPT_BYTES) {
            throw createSizeError();
        }
    }

    private static IllegalArgumentException createSizeError() {
        return new IllegalArgumentException("is too long or too complex for a command; run a script file instead");
    }
}
