package io.mergeq.config.shell;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the words and operators of a Bash script, and skips its comments and the text of its here-documents. */
final class ShellScanner {
    private static final String METACHARACTERS = " \t\n;&|()<>";
    private static final Pattern BLANKS = Pattern.compile("(?:[ \t]|\\\\\n)*+(?:#[^\n]*)?");
    private static final Pattern STANDARD_STREAM =
            Pattern.compile("(?s).*?(&[-012]|[<>|]\"?(/dev/(null|stdin|stdout|stderr)\"?|[<>]\\(.*))");
    private static final Pattern REDIRECTION = Pattern.compile("\\d*(?:<<[<-]?|[<>]&|<>|>[>|]|[<>](?!\\())|&>>?");
    private static final Pattern SINGLE_QUOTED = Pattern.compile("'[^']*'|\\$'(?:[^'\\\\]|\\\\(?s:.))*+'");
    private static final Pattern BACKQUOTED = Pattern.compile("`(?:[^`\\\\]|\\\\[^$`\\\\\"])*+`");

    /** Bounds the recursion of the parser and of everything that traverses its result. */
    private static final int MAX_DEPTH = 32;

    private static final int MAX_QUOTED_LINE_LENGTH = 300;

    private final String text;
    private final Supplier<List<Statement>> statementParser;

    /** The here-documents that start after the current line. */
    private Queue<HereDocument> hereDocuments = new ArrayDeque<>();

    private List<Statement.Substitution> substitutions = new ArrayList<>();
    private final Map<Integer, Integer> expansionEnds = new HashMap<>();
    private int depth;
    private int hereDocumentCount;
    private int fileRedirectionCount;
    private int offset;
    private int tokenEnd;
    private boolean inBackquotes;

    /** {@code end} matches the closing line. If {@code expands}, the body's substitutions join {@code commandSubstitutions}. */
    private record HereDocument(Pattern end, boolean expands, List<Statement.Substitution> commandSubstitutions) {}

    /** {@code text} ends with a line feed. {@code statementParser} reads the content of a substitution from this scanner. */
    ShellScanner(String text, int depth, Supplier<List<Statement>> statementParser) {
        this.depth = depth;
        this.text = text;
        this.statementParser = statementParser;
    }

    static IllegalArgumentException createError(String text, int offset, String problem) {
        int lineStart = text.lastIndexOf('\n', Math.min(offset, text.length() - 1) - 1) + 1;
        long lineNumber = text.substring(0, lineStart).lines().count() + 1;
        String line =
                text.substring(lineStart, text.indexOf('\n', lineStart)).strip().replace("" + Word.EXPANSION, "$...");
        if (line.length() > MAX_QUOTED_LINE_LENGTH) {
            line = line.substring(0, MAX_QUOTED_LINE_LENGTH) + "...";
        }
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

    int getDepth() {
        return depth;
    }

    void increaseDepth() {
        if (++depth > MAX_DEPTH) {
            throw createSyntaxError("it is nested more than " + MAX_DEPTH + " levels deep");
        }
    }

    void decreaseDepth() {
        depth--;
    }

    /** Returns the number of here-documents and here-strings that have been started. */
    int getFileRedirectionCount() {
        return fileRedirectionCount;
    }

    int getHereDocumentCount() {
        return hereDocumentCount;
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
        if (offset >= text.length() || !end.find(offset)) {
            throw createSyntaxError("the here-document has no closing delimiter");
        }
        int outerTokenEnd = tokenEnd;
        List<Statement.Substitution> outerSubstitutions = substitutions;
        substitutions = document.commandSubstitutions;
        while (document.expands && offset < end.start()) {
            skipExpansionOrCharacter();
        }
        if (offset > end.start()) {
            throw createSyntaxError("an expansion or a backslash extends past the end of the here-document");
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
        String word = text.substring(requireWord().start(), offset);
        hereDocumentCount += operator.contains("<<") ? 1 : 0;
        boolean opensFile = !operator.contains("<<")
                && !STANDARD_STREAM.matcher(operator + word).matches();
        fileRedirectionCount += opensFile ? 1 : 0;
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

    Word requireWord() {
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
        return Word.decodeWord(text, start, offset, expansionEnds);
    }

    /** Skips an arithmetic expression in double parentheses. */
    void skipArithmetic() {
        findTokenStart();
        skipDoubleParentheses();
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
            int start = offset;
            if (!skipMatch(SINGLE_QUOTED)) {
                throw createSyntaxError("the single quote is not closed");
            }
            if (text.charAt(start) == '$') {
                expansionEnds.put(start, offset);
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
        int start = offset;
        if (text.startsWith("$((", offset)) {
            offset++;
            skipDoubleParentheses();
        } else if (text.startsWith("${", offset)) {
            offset++;
            skipNested('{', '}');
        } else if (text.startsWith("$(", offset)) {
            readSubstitution(2, ")");
        } else if (text.charAt(offset) == '`') {
            readBackquotes();
        } else {
            offset += text.charAt(offset) == '\\' || text.startsWith("$$", offset) ? 2 : 1;
            return true;
        }
        expansionEnds.put(start, offset);
        return false;
    }

    /** Bash ends the content at the next backquote and removes some backslashes from it, both before it parses it. */
    private void readBackquotes() {
        Matcher matcher = BACKQUOTED.matcher(text).region(offset, text.length());
        if (matcher.lookingAt()) {
            readSubstitution(1, "`");
            if (offset == matcher.end()) {
                return;
            }
        }
        throw createError(
                text, offset, "these backquotes are not closed, or have nested quoting; write $(...) instead");
    }

    /** Bash takes double parentheses that do not close together for two subshells. */
    private void skipDoubleParentheses() {
        offset++;
        skipNested('(', ')');
        if (!text.startsWith(")", offset)) {
            throw createSyntaxError("expected '))', or a space between the parentheses of two subshells");
        }
        offset++;
    }

    private void skipNested(char opener, char closer) {
        increaseDepth();
        int openCount = 0;
        do {
            requireMoreText(String.valueOf(closer));
            char character = text.charAt(offset);
            openCount += character == opener ? 1 : character == closer ? -1 : 0;
            skipWordPart();
        } while (openCount > 0);
        decreaseDepth();
    }

    private void readSubstitution(int openerLength, String closer) {
        increaseDepth();
        boolean outerInBackquotes = inBackquotes;
        inBackquotes = closer.equals("`");
        offset += openerLength;
        int start = offset;
        List<Statement> statements = statementParser.get();
        if (!text.startsWith(closer, findTokenStart())) {
            throw createSyntaxError("expected '" + closer + "'");
        }
        substitutions.add(new Statement.Substitution(text.charAt(start - openerLength), start, offset, statements));
        inBackquotes = outerInBackquotes;
        expansionEnds.put(start - openerLength, ++offset);
        decreaseDepth();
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
