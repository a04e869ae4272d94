package io.mergeq.config.shell;

import io.mergeq.config.shell.Statement.Pipeline;
import io.mergeq.config.shell.Word.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The script in the arguments of {@code eval}, {@code trap} or a shell's option {@code -c}.
 *
 * @param text the script without its quoting, and a line feed
 * @param outerPositions the position in the enclosing script of each character of {@code text}
 * @param shell the word that names the shell, if the script runs in a new one
 */
record NestedScript(
        Kind kind, String text, List<Position> outerPositions, List<Statement> statements, Optional<Word> shell) {
    private static final Pattern SHELL = Pattern.compile("(?s)(.*/)?(ba|da|a|k|mk|z)?sh");

    /** Programs that run their arguments on this machine, where Bash is installed. */
    private static final Set<String> WRAPPERS = Set.of(
            "command",
            "env",
            "exec",
            "find",
            "flock",
            "ionice",
            "nice",
            "nohup",
            "setsid",
            "stdbuf",
            "taskset",
            "time",
            "timeout",
            "xargs",
            "xvfb-run");

    enum Kind {
        EVAL,
        TRAP,

        /** A script for Bash, or for a local {@code sh}, which Bash can replace. */
        BASH,

        /** A script that cannot be rewritten. */
        OTHER_SHELL,

        /** Likewise, for a shell with the option {@code -e}. */
        OTHER_SHELL_WITH_ERREXIT
    }

    /** Finds the script in the {@code words} of a simple command. The output of a program counts as a script file. */
    static Optional<NestedScript> findScript(
            List<Word> words, ConstantVariables variables, Function<String, List<Statement>> parser) {
        int nameIndex = Command.findNameIndex(words);
        String name = words.isEmpty() ? "" : words.get(nameIndex).value();
        if (name.equals("eval") || name.equals("trap")) {
            List<Word> arguments = words.subList(nameIndex + 1, words.size());
            if (!arguments.isEmpty() && arguments.get(0).value().equals("--")) {
                arguments = arguments.subList(1, arguments.size());
            }
            return name.equals("eval")
                    ? createScript(Kind.EVAL, arguments, Optional.empty(), variables, parser)
                    : createScript(Kind.TRAP, findTrapAction(arguments), Optional.empty(), variables, parser);
        }
        for (int index = 0; index < words.size(); index++) {
            if (index < words.size() - 1
                    && (name.equals("script") || (name.equals("flock") && followsLockFile(words, index)))
                    && words.get(index).value().matches("-[a-z]*c|--command")) {
                return createScript(
                        Kind.OTHER_SHELL,
                        words.subList(index + 1, index + 2),
                        Optional.of(words.get(0)),
                        variables,
                        parser);
            }
            if (isShell(words.get(index))) {
                int operandIndex = findOperandIndex(words, index);
                List<Word> options = words.subList(index + 1, operandIndex);
                if (operandIndex < words.size() && hasOption(options, 'c')) {
                    Kind otherKind = hasOption(options, 'e') ? Kind.OTHER_SHELL_WITH_ERREXIT : Kind.OTHER_SHELL;
                    return createScript(
                            canRunBash(words, index) ? Kind.BASH : otherKind,
                            List.of(words.get(operandIndex)),
                            Optional.of(words.get(index)),
                            variables,
                            parser);
                }
            }
        }
        return Optional.empty();
    }

    /** Returns whether {@code words} make a shell read its script from standard input. */
    static boolean readsScriptFromInput(List<Word> words) {
        for (int index = 0; index < words.size(); index++) {
            Word word = words.get(index);
            if (isShell(word) || (index == 0 && Set.of(".", "source").contains(word.value()))) {
                int operandIndex = findOperandIndex(words, index);
                boolean isProgram = index == 0 || WRAPPERS.contains(Command.getProgramName(words.get(0)));
                return isProgram
                        && (operandIndex == words.size()
                                || hasOption(words.subList(index + 1, operandIndex), 's')
                                || words.get(operandIndex).value().equals("/dev/stdin"));
            }
        }
        return false;
    }

    boolean startsShell() {
        return shell.isPresent();
    }

    /** Returns whether every shell reports each unhandled failure of this script without a rewrite. */
    boolean isPortable() {
        for (int index = 0; index < statements.size(); index++) {
            Statement statement = statements.get(index);
            boolean endsOnFailure = index == statements.size() - 1
                    || (kind == Kind.OTHER_SHELL_WITH_ERREXIT
                            && statement.findFirstRequiredIndex()
                                    == statement.pipelines().size() - 1);
            if (!endsOnFailure
                    || statement.isBackground()
                    || !statement.pipelines().stream().allMatch(NestedScript::isSingleProgram)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isSingleProgram(Pipeline pipeline) {
        Command command = pipeline.getLastCommand();
        return !pipeline.negated()
                && pipeline.commands().size() == 1
                && command.kind() == Command.Kind.SIMPLE
                && command.streamBlocks().findAny().isEmpty();
    }

    private static Optional<NestedScript> createScript(
            Kind kind,
            List<Word> arguments,
            Optional<Word> shell,
            ConstantVariables variables,
            Function<String, List<Statement>> parser) {
        List<Word> words = arguments.stream().map(variables::resolveWord).toList();
        if (words.isEmpty() || (words.size() == 1 && words.get(0).isCommandOutput())) {
            return Optional.empty();
        }
        String text = String.join(" ", words.stream().map(Word::value).toList()) + "\n";
        List<Position> positions = new ArrayList<>();
        words.forEach(word -> positions.addAll(word.positions()));
        return Optional.of(new NestedScript(kind, text, positions, parser.apply(text), shell));
    }

    private static List<Word> findTrapAction(List<Word> arguments) {
        return arguments.size() < 2 || arguments.get(0).value().startsWith("-") ? List.of() : arguments.subList(0, 1);
    }

    /** A later {@code -c} belongs to the program that flock(1) runs. */
    private static boolean followsLockFile(List<Word> words, int index) {
        return words.stream()
                        .limit(index)
                        .filter(word -> !word.value().matches("-.*|[\\d.]+"))
                        .count()
                == 2;
    }

    private static boolean isShell(Word word) {
        return word.isShellVariable() || SHELL.matcher(word.value()).matches();
    }

    /** xargs(1) would replace another placeholder than <code>{}</code> in the inserted text too. */
    private static boolean canRunBash(List<Word> words, int shellIndex) {
        List<String> prefix = words.subList(0, shellIndex).stream()
                .map(Command::getProgramName)
                .toList();
        String shell = Command.getProgramName(words.get(shellIndex));
        if (prefix.contains("xargs")
                && prefix.stream().anyMatch(word -> word.matches("(?s)-\\w*I.*|-i.+|--replace=.*"))
                && prefix.stream().noneMatch(word -> word.endsWith("{}"))) {
            return false;
        }
        return shell.endsWith("bash") || (shell.equals("sh") && (prefix.isEmpty() || WRAPPERS.contains(prefix.get(0))));
    }

    private static int findOperandIndex(List<Word> words, int shellIndex) {
        int index = shellIndex + 1;
        while (index < words.size() && words.get(index).value().matches("[-+][-\\w]*")) {
            index += words.get(index).value().matches("[-+]\\w*[oO]|--rcfile|--init-file") ? 2 : 1;
        }
        return Math.min(index, words.size());
    }

    private static boolean hasOption(List<Word> options, char letter) {
        return options.stream()
                .map(Word::value)
                .anyMatch(option -> option.matches("-\\w+") && option.indexOf(letter) > 0);
    }
}
