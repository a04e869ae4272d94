package io.mergeq.config.shell;

import io.mergeq.config.shell.Command.Kind;
import io.mergeq.config.shell.Statement.Pipeline;
import io.mergeq.config.shell.Statement.Substitution;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Parses a Bash script and the scripts nested in it, by recursive descent. */
final class ShellParser {
    private static final Pattern ASSIGNMENT = Pattern.compile("\\w++(\\[[^]]*+])?\\+?=");
    private static final List<String> BLOCK_ENDS =
            List.of(")", "}", "then", "elif", "else", "fi", "do", "done", "esac", ";;", ";&");

    private final String text;
    private final ShellScanner scanner;
    private final ConstantVariables variables;

    /** The parts of the command that is being parsed. */
    private static final class Parts {
        final List<Word> words = new ArrayList<>();
        final List<List<Statement>> conditions = new ArrayList<>();
        final List<List<Statement>> bodies = new ArrayList<>();
    }

    private ShellParser(String text, int depth, ConstantVariables variables) {
        this.text = text;
        this.variables = variables;
        this.scanner = new ShellScanner(text, depth, this::parseBlock);
    }

    /** Returns the top-level statements of {@code text}, which ends with a line feed. */
    static List<Statement> parseScript(String text) {
        List<Statement> statements = parseScript(text, 0, ConstantVariables.NONE);
        ConstantVariables variables = ConstantVariables.findVariables(text, statements);
        return variables.valuesByName().isEmpty() ? statements : parseScript(text, 0, variables);
    }

    private static List<Statement> parseScript(String text, int depth, ConstantVariables variables) {
        ShellParser parser = new ShellParser(text, depth, variables);
        List<Statement> statements = parser.parseBlock();
        if (!parser.scanner.isAtEnd()) {
            throw parser.scanner.createSyntaxError("it closes a block that is not open");
        }
        return statements;
    }

    private List<Statement> parseBlock() {
        List<Statement> statements = new ArrayList<>();
        scanner.skipLineFeeds();
        while (!isAtBlockEnd()) {
            Statement statement = parseStatement();
            statements.add(statement);
            boolean separated = statement.isBackground() || isAtBlockEnd() || scanner.acceptToken(";");
            if (!scanner.skipLineFeeds() && !separated) {
                throw scanner.createSyntaxError("expected ';' or a line break");
            }
        }
        return statements;
    }

    private boolean isAtBlockEnd() {
        return scanner.isAtEnd() || BLOCK_ENDS.stream().anyMatch(scanner::peekToken);
    }

    private Statement parseStatement() {
        List<Pipeline> pipelines = new ArrayList<>();
        List<String> operators = new ArrayList<>();
        while (true) {
            pipelines.add(parsePipeline());
            String operator = acceptFirstToken("&&", "||", "&");
            operators.add(operator);
            if (operator.length() < 2) {
                return new Statement(pipelines, operators, scanner.getTokenEnd());
            }
            scanner.skipLineFeeds();
        }
    }

    private Pipeline parsePipeline() {
        int start = scanner.findTokenStart();
        boolean negated = false;
        for (String prefix = acceptFirstToken("!", "time"); !prefix.isEmpty(); prefix = acceptFirstToken("!", "time")) {
            negated ^= prefix.equals("!");
            if (prefix.equals("time")) {
                scanner.acceptToken("-p");
            }
        }
        List<Command> commands = new ArrayList<>(List.of(parseCommand()));
        while (!scanner.peekToken("||") && !acceptFirstToken("|&", "|").isEmpty()) {
            scanner.skipLineFeeds();
            commands.add(parseCommand());
        }
        return new Pipeline(start, negated, commands);
    }

    private Command parseCommand() {
        scanner.increaseDepth();
        int start = scanner.findTokenStart();
        List<Substitution> outerSubstitutions = scanner.takeSubstitutions();
        int hereDocumentCount = scanner.getHereDocumentCount();
        int fileRedirectionCount = scanner.getFileRedirectionCount();
        Parts parts = new Parts();
        Kind kind = parseWordsOrBlocks(parts);
        if (kind != Kind.SIMPLE) {
            hereDocumentCount = scanner.getHereDocumentCount();
            fileRedirectionCount = scanner.getFileRedirectionCount();
        }
        while (scanner.acceptRedirection()) {}
        boolean hasHereDocument = scanner.getHereDocumentCount() > hereDocumentCount;
        if (scanner.getTokenEnd() <= start) {
            throw scanner.createSyntaxError("expected a command");
        }
        if (hasHereDocument && NestedScript.readsScriptFromInput(parts.words)) {
            throw ShellScanner.createError(text, start + 1, AmbiguityCheck.SCRIPT_ON_INPUT);
        }
        Optional<NestedScript> nestedScript = kind == Kind.SIMPLE
                ? NestedScript.findScript(
                        parts.words,
                        variables,
                        nestedText -> parseScript(nestedText, scanner.getDepth(), ConstantVariables.NONE))
                : Optional.empty();
        Command command = new Command(
                kind,
                start,
                scanner.getTokenEnd(),
                parts.words,
                scanner.takeSubstitutions(),
                parts.conditions,
                parts.bodies,
                nestedScript,
                hasHereDocument,
                scanner.getFileRedirectionCount() > fileRedirectionCount);
        scanner.restoreSubstitutions(outerSubstitutions);
        scanner.decreaseDepth();
        return command;
    }

    private Kind parseWordsOrBlocks(Parts parts) {
        if (scanner.peekToken("((")) {
            scanner.skipArithmetic();
            return Kind.EXPRESSION;
        }
        String keyword = acceptFirstToken("(", "{", "[[", "if", "while", "until", "for", "case", "function");
        return switch (keyword) {
            case "" -> parseSimpleCommand(parts);
            case "(" -> {
                parseBody(parts, ")");
                yield Kind.SUBSHELL;
            }
            case "{" -> parseBody(parts, "}");
            case "if" -> parseIf(parts);
            case "case" -> parseCase(parts);
            case "function" -> {
                parts.words.add(scanner.requireWord());
                yield parseFunction(parts);
            }
            case "[[" -> {
                scanner.skipConditionalExpression();
                yield Kind.EXPRESSION;
            }
            default -> parseLoop(parts, keyword);
        };
    }

    private Kind parseSimpleCommand(Parts parts) {
        while (true) {
            if (scanner.acceptRedirection()) {
                continue;
            }
            if (!scanner.peekWord()) {
                return parts.words.size() == 1 && scanner.peekToken("(") ? parseFunction(parts) : Kind.SIMPLE;
            }
            Word word = scanner.requireWord();
            if (!parts.words.isEmpty()
                    || !ASSIGNMENT
                            .matcher(text)
                            .region(word.start(), scanner.getTokenEnd())
                            .lookingAt()) {
                parts.words.add(word);
            }
        }
    }

    private Kind parseFunction(Parts parts) {
        if (scanner.acceptToken("(")) {
            scanner.requireToken(")");
        }
        scanner.skipLineFeeds();
        Command body = parseCommand();
        Pipeline pipeline = new Pipeline(body.start(), false, List.of(body));
        parts.bodies.add(List.of(new Statement(List.of(pipeline), List.of(""), body.end())));
        return Kind.FUNCTION_DEFINITION;
    }

    private Kind parseBody(Parts parts, String closer) {
        parts.bodies.add(parseBlock());
        scanner.requireToken(closer);
        return Kind.BLOCK;
    }

    private Kind parseIf(Parts parts) {
        do {
            parts.conditions.add(parseBlock());
            scanner.requireToken("then");
            parts.bodies.add(parseBlock());
        } while (scanner.acceptToken("elif"));
        scanner.acceptToken("else");
        return parseBody(parts, "fi");
    }

    private Kind parseLoop(Parts parts, String keyword) {
        if (!keyword.equals("for")) {
            parts.conditions.add(parseBlock());
        } else {
            if (scanner.peekToken("((")) {
                scanner.skipArithmetic();
            }
            while (!scanner.peekToken("do") && scanner.peekWord()) {
                scanner.requireWord();
            }
            scanner.acceptToken(";");
            scanner.skipLineFeeds();
        }
        scanner.requireToken("do");
        parseBody(parts, "done");
        return Kind.LOOP;
    }

    private Kind parseCase(Parts parts) {
        scanner.requireWord();
        scanner.skipLineFeeds();
        scanner.requireToken("in");
        boolean fallsThrough = false;
        for (scanner.skipLineFeeds(); !scanner.acceptToken("esac"); scanner.skipLineFeeds()) {
            scanner.acceptToken("(");
            do {
                scanner.requireWord();
            } while (scanner.acceptToken("|"));
            scanner.requireToken(")");
            parts.bodies.add(parseBlock());
            fallsThrough |= acceptFirstToken(";;&", ";;", ";&").endsWith("&");
        }
        return fallsThrough ? Kind.LOOP : Kind.BLOCK;
    }

    /** Reads the first of {@code tokens} that is next, and returns it or the empty string. */
    private String acceptFirstToken(String... tokens) {
        return Stream.of(tokens).filter(scanner::acceptToken).findFirst().orElse("");
    }
}
