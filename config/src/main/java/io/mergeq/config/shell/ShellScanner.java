package io.mergeq.config.shell;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the words and operators of a Bash script, and skips its comments and the text of its here-documents. */
final class ShellScanner {
    private static final String METACHARACTERS = " \t\n;&|()<>";
    private static final Pattern BLANKS = Pattern.compile("(?:[ \t]|\\\\\n)*+(?:#[^\n]*)?");
    private static final Pattern REDIRECTION = Pattern.compile("\\d*(?:<<[<-]?|[<>]&|<>|>[>|]|[<>](?!\\())|&>>?");
    private static final Pattern SINGLE_QUOTED = Pattern.compile("'[^']*'|\\$'(?:[^'\\\\]|\\\\(?s:.))*+'");
    private static final Pattern ESCAPED_BACKQUOTES = Pattern.compile("`[^`\\\\]*+(?:\\\\(?s:.)[^`\\\\]*+)++`");

    private final String text;
    private final Supplier<List<Statement>> statementParser;

    /** The here-documents that start after the current line. */
    private Queue<HereDocument> hereDocuments = new ArrayDeque<>();

    private List<Statement.Substitution> substitutions = new ArrayList<>();
    private int offset;
    private int tokenEnd;
    private boolean inBackquotes;

    /** {@code end} matches the closing line. If {@code expands}, the body's substitutions join {@code commandSubstitutions}. */
    private record HereDocument(Pattern end, boolean expands, List<Statement.Substitution> commandSubstitutions) {}

    /** {@code text} ends with a line feed. {@code statementParser} reads the content of a substitution from this scanner. */
    ShellScanner(String text, Supplier<List<Statement>> statementParser) {
        this.text = text;
        this.statementParser = statementParser;
    }

    static IllegalArgumentException createError(String text, int offset, String problem) {
        int lineStart = text.lastIndexOf('\n', Math.min(offset, text.length() - 1) - 1) + 1;
        long lineNumber = text.substring(0, lineStart).lines().count() + 1;
        String line = text.substring(lineStart, text.indexOf('\n', lineStart)).strip();
        return new IllegalArgumentException("line " + lineNumber + " of the command, '" + line + "': " + problem);
    }

    IllegalArgumentException createSyntaxError(String problem) {
        return createError(text, offset, problem + "; correct the syntax, or run a script file instead");
    }

    /** Skips blanks and a comment, and returns the offset of the next token. */
    int findTokenStart() {
        skipMatch(BLANKS);
        return offset;
    }

    int getTokenEnd() {
        return tokenEnd;
    }

    /** Returns whether the script or the content of backquotes ends here. */
    boolean isAtEnd() {
        return findTokenStart() == text.length() || (inBackquotes && text.charAt(offset) == '`');
    }

    /** Returns whether the next token is the operator or keyword {@code token}. */
    boolean peekToken(String token) {
        return text.startsWith(token, findTokenStart())
                && (METACHARACTERS.indexOf(token.charAt(0)) >= 0 || endsWord(offset + token.length()));
    }

    boolean acceptToken(String token) {
        boolean found = peekToken(token);
        if (found) {
            offset += token.length();
            tokenEnd = offset;
        }
        return found;
    }

    void requireToken(String token) {
        if (!acceptToken(token)) {
            throw createSyntaxError("expected '" + token + "'");
        }
    }

    /** Skips line feeds and the here-documents that follow them, and returns whether there was one. */
    boolean skipLineFeeds() {
        boolean found = false;
        while (text.startsWith("\n", findTokenStart())) {
            found = true;
            offset++;
            Queue<HereDocument> documents = hereDocuments;
            hereDocuments = new ArrayDeque<>();
            documents.forEach(this::readHereDocument);
        }
        return found;
    }

    private void readHereDocument(HereDocument document) {
        Matcher end = document.end.matcher(text);
        if (!end.find(offset)) {
            throw createSyntaxError("the here-document has no closing delimiter");
        }
        int outerTokenEnd = tokenEnd;
        List<Statement.Substitution> outerSubstitutions = substitutions;
        substitutions = document.commandSubstitutions;
        while (document.expands && offset < end.start()) {
            skipExpansionOrCharacter();
        }
        substitutions = outerSubstitutions;
        tokenEnd = outerTokenEnd;
        offset = end.end();
    }

    boolean acceptRedirection() {
        int start = findTokenStart();
        if (!skipMatch(REDIRECTION)) {
            return false;
        }
        String operator = text.substring(start, offset);
        String word = requireWord();
        if (operator.matches("\\d*<<-?")) {
            String delimiter = word.replaceAll("['\"\\\\]", "");
            String end = "(?md)^" + (operator.endsWith("-") ? "\t*" : "") + Pattern.quote(delimiter) + "\n";
            hereDocuments.add(new HereDocument(Pattern.compile(end), delimiter.equals(word), substitutions));
        }
        return true;
    }

    boolean peekWord() {
        return !endsWord(findTokenStart());
    }

    String requireWord() {
        if (!peekWord()) {
            throw createSyntaxError("expected a word");
        }
        int start = offset;
        while (!endsWord(offset)) {
            if (startsProcessSubstitution(offset)) {
                readSubstitution(2, ")");
            } else if (skipWordPart()
                    && "=?*+@!".indexOf(text.charAt(offset - 1)) >= 0
                    && text.startsWith("(", offset)) {
                // An array or an extended pattern.
                skipNested('(', ')');
            }
        }
        tokenEnd = offset;
        return text.substring(start, offset);
    }

    /** Skips an arithmetic expression in double parentheses. */
    void skipArithmetic() {
        findTokenStart();
        skipNested('(', ')');
        tokenEnd = offset;
    }

    /** Skips the rest of a {@code [[} command, in which operators have another meaning. */
    void skipConditionalExpression() {
        while (!acceptToken("]]")) {
            if (peekWord()) {
                requireWord();
            } else {
                requireMoreText("]]");
                offset++;
            }
        }
    }

    /** Returns the substitutions that were read since the previous call. */
    List<Statement.Substitution> takeSubstitutions() {
        List<Statement.Substitution> result = substitutions;
        substitutions = new ArrayList<>();
        return result;
    }

    void restoreSubstitutions(List<Statement.Substitution> takenSubstitutions) {
        substitutions = takenSubstitutions;
    }

    private boolean endsWord(int index) {
        return index >= text.length()
                || (METACHARACTERS.indexOf(text.charAt(index)) >= 0 && !startsProcessSubstitution(index))
                || (inBackquotes && text.charAt(index) == '`');
    }

    private boolean startsProcessSubstitution(int index) {
        return text.startsWith("<(", index) || text.startsWith(">(", index);
    }

    /** Skips a quotation, an expansion or one character, and returns whether it was a character. */
    private boolean skipWordPart() {
        if (text.startsWith("'", offset) || text.startsWith("$'", offset)) {
            if (!skipMatch(SINGLE_QUOTED)) {
                throw createSyntaxError("the single quote is not closed");
            }
            return false;
        }
        if (text.charAt(offset) != '"') {
            return skipExpansionOrCharacter();
        }
        for (offset++; !text.startsWith("\"", offset); skipExpansionOrCharacter()) {
            requireMoreText("\"");
        }
        offset++;
        return false;
    }

    private boolean skipExpansionOrCharacter() {
        if (text.startsWith("$((", offset)) {
            offset++;
            skipNested('(', ')');
        } else if (text.startsWith("${", offset)) {
            offset++;
            skipNested('{', '}');
        } else if (text.startsWith("$(", offset)) {
            readSubstitution(2, ")");
        } else if (text.charAt(offset) == '`') {
            // Bash removes backslashes before it parses the content, so offsets in such content have another meaning.
            if (!skipMatch(ESCAPED_BACKQUOTES)) {
                readSubstitution(1, "`");
            }
        } else {
            offset += text.charAt(offset) == '\\' ? 2 : 1;
            return true;
        }
        return false;
    }

    private void skipNested(char opener, char closer) {
        int depth = 0;
        do {
            requireMoreText(String.valueOf(closer));
            char character = text.charAt(offset);
            depth += character == opener ? 1 : character == closer ? -1 : 0;
            skipWordPart();
        } while (depth > 0);
    }

    private void readSubstitution(int openerLength, String closer) {
        boolean outerInBackquotes = inBackquotes;
        inBackquotes = closer.equals("`");
        offset += openerLength;
        int start = offset;
        List<Statement> statements = statementParser.get();
        if (!text.startsWith(closer, findTokenStart())) {
            throw createSyntaxError("expected '" + closer + "'");
        }
        substitutions.add(new Statement.Substitution(start, text.substring(start, offset), statements));
        inBackquotes = outerInBackquotes;
        offset++;
    }

    private void requireMoreText(String closer) {
        if (offset >= text.length()) {
            throw createSyntaxError("expected '" + closer + "'");
        }
    }

    private boolean skipMatch(Pattern pattern) {
        Matcher matcher = pattern.matcher(text).region(offset, text.length());
        boolean found = matcher.lookingAt();
        offset = found ? matcher.end() : offset;
        return found;
    }
}
