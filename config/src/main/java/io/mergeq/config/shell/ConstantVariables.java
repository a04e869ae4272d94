package io.mergeq.config.shell;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The variables that a top-level statement of {@code text} sets to a quoted literal, and that are named only once more. If
 * that use runs the value as a script, the literal can be checked and edited without any other effect.
 */
record ConstantVariables(String text, Map<String, Word> valuesByName) {
    static final ConstantVariables NONE = new ConstantVariables("", Map.of());

    private static final Pattern ASSIGNMENT = Pattern.compile("([A-Za-z_]\\w*+)=('[^']*+'|\"[^\"$`\\\\]*+\")");
    private static final Pattern QUOTED_EXPANSION = Pattern.compile("\"\\$\\{?+(\\w++)}?+\"");

    static ConstantVariables findVariables(String text, List<Statement> statements) {
        if (Statement.streamAllCommands(statements).anyMatch(ConstantVariables::mayAssignAnyVariable)) {
            return NONE;
        }
        Map<String, Long> countsByWord =
                Stream.of(text.split("\\W+")).collect(Collectors.groupingBy(word -> word, Collectors.counting()));
        Map<String, Word> valuesByName = new HashMap<>();
        Matcher assignment = ASSIGNMENT.matcher(text);
        for (Statement statement : statements) {
            assignment.region(statement.pipelines().get(0).start(), statement.end());
            if (assignment.matches() && countsByWord.getOrDefault(assignment.group(1), 0L) == 2) {
                valuesByName.put(
                        assignment.group(1), Word.decodeWord(text, assignment.start(2), assignment.end(2), Map.of()));
            }
        }
        return new ConstantVariables(text, valuesByName);
    }

    /** Returns the literal that {@code word} expands to, or else {@code word}. */
    Word resolveWord(Word word) {
        if (valuesByName.isEmpty()) {
            return word;
        }
        Matcher expansion = QUOTED_EXPANSION.matcher(text).region(word.start(), word.getEnd());
        Word value = expansion.matches() ? valuesByName.get(expansion.group(1)) : null;
        return value != null && value.start() < word.start() ? value : word;
    }

    /** Returns whether {@code command} runs a file or a program's output in the current shell. */
    private static boolean mayAssignAnyVariable(Command command) {
        return command.hasName(".", "source")
                || (command.hasName("eval") && !command.substitutions().isEmpty());
    }
}
