package io.mergeq.config.shell;

import io.mergeq.config.shell.Statement.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The script in the one quoted argument of {@code eval}, or in that of {@code bash -c}.
 *
 * @param text the script without its quoting, and a line feed
 * @param outerOffsets the offset in the enclosing script of each character of {@code text}
 */
record NestedScript(String text, List<Integer> outerOffsets, boolean doubleQuoted, boolean startsShell) {
    /** The output of a command substitution would become part of the script, so double quotes must hold none. */
    private static final Pattern QUOTED = Pattern.compile("(?s)'[^']*'|\"(?:[^\"\\\\`$]|\\\\.|\\$(?!\\())*+\"");

    private static final Pattern BASH_OPTIONS = Pattern.compile("([-+]\\w*[oO] \\w+ |[-+][-\\w]+ )*-[a-z]*c[a-z]*");

    static Optional<NestedScript> findScript(Command command, String outerText) {
        List<String> words = command.words();
        boolean startsShell = command.getName().equals("bash");
        for (int index = 1; index < words.size(); index++) {
            boolean isScript = startsShell
                    ? BASH_OPTIONS
                            .matcher(String.join(" ", words.subList(1, index)))
                            .matches()
                    : command.getName().equals("eval") && words.size() == 2;
            String word = words.get(index);
            if (isScript && QUOTED.matcher(word).matches()) {
                return Optional.of(removeQuoting(word, outerText.indexOf(word, command.start()), startsShell));
            }
        }
        return Optional.empty();
    }

    /** Returns the text that puts {@code insertion} into this script when it is inserted between the quotes. */
    String escapeText(String insertion) {
        return doubleQuoted ? insertion.replaceAll("[$`\"\\\\]", "\\\\$0") : insertion.replace("'", "'\\''");
    }

    private static NestedScript removeQuoting(String word, int start, boolean startsShell) {
        boolean doubleQuoted = word.startsWith("\"");
        StringBuilder text = new StringBuilder();
        List<Integer> outerOffsets = new ArrayList<>();
        for (int index = 1; index < word.length(); index++) {
            outerOffsets.add(start + index);
            if (doubleQuoted && word.charAt(index) == '\\' && "$`\"\\".indexOf(word.charAt(index + 1)) >= 0) {
                index++;
            }
            text.append(index == word.length() - 1 ? '\n' : word.charAt(index));
        }
        return new NestedScript(text.toString(), outerOffsets, doubleQuoted, startsShell);
    }
}
