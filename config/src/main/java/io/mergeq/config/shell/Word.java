package io.mergeq.config.shell;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A word of a script after quote removal.
 *
 * @param value the characters, with one {@link #EXPANSION} for each part that is known only when the script runs
 * @param positions the position in the script of each character of {@code value}, and then that of the word's end
 * @param isCommandOutput whether the word is a single command substitution
 * @param isShellVariable whether the word is {@code $BASH} or {@code $SHELL}
 */
record Word(int start, String value, List<Position> positions, boolean isCommandOutput, boolean isShellVariable) {
    /** No script contains this character. */
    static final char EXPANSION = '\0';

    private static final Pattern PARAMETER = Pattern.compile("\\$(?:[A-Za-z_]\\w*+|[-0-9@*#?$!])");

    private static final Pattern SHELL_VARIABLE = Pattern.compile("\"?\\$(BASH|SHELL|\\{(BASH|SHELL)(:?-[^}]*+)?})\"?");

    /** An offset in the script, and the quotation mark that is open there or the empty string. */
    record Position(int offset, String quote) {
        /** Returns the text that adds {@code insertion} to the word's value. It has no backslash, which backquotes would alter. */
        String quoteText(String insertion) {
            return quote + "'" + insertion.replace("'", "'\"'\"'") + "'" + quote;
        }
    }

    /** Decodes a range of {@code text}. {@code expansionEnds} maps the start of each bracketed expansion to its end. */
    static Word decodeWord(String text, int start, int end, Map<Integer, Integer> expansionEnds) {
        StringBuilder value = new StringBuilder();
        List<Position> positions = new ArrayList<>();
        Matcher parameter = PARAMETER.matcher(text);
        String quote = "";
        int offset = start;
        while (offset < end) {
            Position position = new Position(offset, quote);
            char character = text.charAt(offset);
            String mark = String.valueOf(character);
            int nextOffset = offset + 1;
            if (mark.equals(quote) || (quote.isEmpty() && "'\"".contains(mark))) {
                quote = quote.isEmpty() ? mark : "";
                offset++;
                continue;
            } else if (!quote.equals("'")) {
                if (expansionEnds.containsKey(offset)) {
                    character = EXPANSION;
                    nextOffset = expansionEnds.get(offset);
                } else if (parameter.region(offset, end).lookingAt()) {
                    character = EXPANSION;
                    nextOffset = parameter.end();
                } else if (text.startsWith("\\\n", offset)) {
                    offset += 2;
                    continue;
                } else if (character == '\\' && (quote.isEmpty() || "$`\"\\".indexOf(text.charAt(nextOffset)) >= 0)) {
                    character = text.charAt(nextOffset++);
                }
            }
            value.append(character);
            positions.add(position);
            offset = nextOffset;
        }
        positions.add(new Position(end, ""));
        int firstOffset = positions.get(0).offset();
        boolean isSubstitution = text.startsWith("$(", firstOffset) || text.startsWith("`", firstOffset);
        return new Word(
                start,
                value.toString(),
                positions,
                isSubstitution && value.toString().equals("" + EXPANSION),
                SHELL_VARIABLE.matcher(text).region(start, end).matches());
    }

    int getEnd() {
        return positions.get(positions.size() - 1).offset();
    }

    /** Returns whether it consists of expansions only. */
    boolean isComputed() {
        return !value.isEmpty() && value.chars().allMatch(character -> character == EXPANSION);
    }
}
