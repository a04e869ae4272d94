package io.mergeq.config.shell;

import io.mergeq.config.shell.Statement.Command;
import io.mergeq.config.shell.Statement.Pipeline;
import io.mergeq.config.shell.Statement.Substitution;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the statements of a Bash script, by recursive descent. */
final class ShellParser {
    private static final int MAX_DEPTH = 100;
    private static final Pattern ASSIGNMENT = Pattern.compile("\\w+(\\[[^]]*])?\\+?=");
    private static final List<String> BLOCK_ENDS =
            List.of(")", "}", "then", "elif", "else", "fi", "do", "done", "esac", ";;", ";&");

    private final ShellScanner scanner;
    private final List<Statement> allStatements = new ArrayList<>();
    private final Set<String> functionsNeedingErrexit = new HashSet<>();
    private int depth;
    private boolean inCondition;

    private ShellParser(String text) {
        scanner = new ShellScanner(text, this::parseBlock);
    }

    /** Returns the statements of {@code text} at every depth. Each follows the statements that it contains. */
    static List<Statement> parseScript(String text) {
        ShellParser parser = new ShellParser(text);
        parser.parseBlock();
        if (!parser.scanner.isAtEnd()) {
            throw parser.scanner.createSyntaxError("it closes a block that is not open");
        }
        return parser.allStatements;
    }

    private List<Statement> parseBlock() {
        if (++depth > MAX_DEPTH) {
            throw scanner.createSyntaxError("it is nested more than " + MAX_DEPTH + " levels deep");
        }
        List<Statement> statements = new ArrayList<>();
        scanner.skipLineFeeds();
        while (!isAtBlockEnd()) {
            Statement statement = parseStatement();
            statements.add(statement);
            allStatements.add(statement);
            boolean separated = statement.isBackground() || isAtBlockEnd() || scanner.acceptToken(";");
            if (!scanner.skipLineFeeds() && !separated) {
                throw scanner.createSyntaxError("expected ';' or a line break");
            }
        }
        depth--;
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
                return new Statement(pipelines, operators, inCondition, scanner.getTokenEnd());
            }
            scanner.skipLineFeeds();
        }
    }

    private Pipeline parsePipeline() {
        int start = scanner.findTokenStart();
        boolean negated = false;
        for (String prefix = acceptFirstToken("!", "time"); !prefix.isEmpty(); prefix = acceptFirstToken("!", "time")) {
            negated ^= prefix.equals("!");
        }
        List<Command> commands = new ArrayList<>(List.of(parseCommand()));
        while (!scanner.peekToken("||") && !acceptFirstToken("|&", "|").isEmpty()) {
            scanner.skipLineFeeds();
            commands.add(parseCommand());
        }
        return new Pipeline(start, negated, commands);
    }

    private Command parseCommand() {
        int start = scanner.findTokenStart();
        List<Substitution> outerSubstitutions = scanner.takeSubstitutions();
        List<String> words = new ArrayList<>();
        boolean needsErrexit = parseWordsOrBlocks(words);
        while (scanner.acceptRedirection()) {}
        if (scanner.getTokenEnd() <= start) {
            throw scanner.createSyntaxError("expected a command");
        }
        Command command = new Command(start, scanner.getTokenEnd(), words, scanner.takeSubstitutions(), needsErrexit);
        scanner.restoreSubstitutions(outerSubstitutions);
        return command;
    }

    /** Fills {@link Command#words}, and returns {@link Command#needsErrexit}. */
    private boolean parseWordsOrBlocks(List<String> words) {
        if (scanner.peekToken("((")) {
            words.add("((");
            scanner.skipArithmetic();
            return false;
        }
        String keyword = acceptFirstToken("(", "{", "[[", "if", "while", "until", "for", "case", "function");
        if (keyword.isEmpty()) {
            return parseSimpleCommand(words);
        }
        boolean endless = keyword.equals("while") && (scanner.peekToken("true") || scanner.peekToken(":"));
        words.add(endless ? Command.ENDLESS_LOOP : keyword);
        return switch (keyword) {
            case "(" -> parseBody(")");
            case "{" -> parseBody("}");
            case "if" -> parseIf();
            case "case" -> parseCase();
            case "function" -> parseFunction(scanner.requireWord());
            case "[[" -> {
                scanner.skipConditionalExpression();
                yield false;
            }
            default -> parseLoop(keyword);
        };
    }

    private boolean parseSimpleCommand(List<String> words) {
        while (true) {
            if (scanner.acceptRedirection()) {
                continue;
            }
            if (!scanner.peekWord()) {
                if (words.size() == 1 && scanner.peekToken("(")) {
                    return parseFunction(words.remove(0));
                }
                return !words.isEmpty() && functionsNeedingErrexit.contains(words.get(0));
            }
            String word = scanner.requireWord();
            if (!words.isEmpty() || !ASSIGNMENT.matcher(word).lookingAt()) {
                words.add(word);
            }
        }
    }

    private boolean parseFunction(String name) {
        if (scanner.acceptToken("(")) {
            scanner.requireToken(")");
        }
        scanner.skipLineFeeds();
        if (parseCommand().needsErrexit()) {
            functionsNeedingErrexit.add(name);
        }
        return false;
    }

    private boolean parseBody(String closer) {
        boolean needsErrexit = needsErrexit(parseBlock(), false);
        scanner.requireToken(closer);
        return needsErrexit;
    }

    private boolean parseIf() {
        boolean needsErrexit = false;
        do {
            parseCondition();
            scanner.requireToken("then");
            needsErrexit |= needsErrexit(parseBlock(), false);
        } while (scanner.acceptToken("elif"));
        scanner.acceptToken("else");
        return parseBody("fi") || needsErrexit;
    }

    private boolean parseLoop(String keyword) {
        if (!keyword.equals("for")) {
            parseCondition();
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
        boolean needsErrexit = needsErrexit(parseBlock(), true);
        scanner.requireToken("done");
        return needsErrexit;
    }

    private boolean parseCase() {
        scanner.requireWord();
        scanner.skipLineFeeds();
        scanner.requireToken("in");
        boolean needsErrexit = false;
        for (scanner.skipLineFeeds(); !scanner.acceptToken("esac"); scanner.skipLineFeeds()) {
            scanner.acceptToken("(");
            do {
                scanner.requireWord();
            } while (scanner.acceptToken("|"));
            scanner.requireToken(")");
            needsErrexit |= needsErrexit(parseBlock(), false);
            acceptFirstToken(";;&", ";;", ";&");
        }
        return needsErrexit;
    }

    private void parseCondition() {
        boolean outerInCondition = inCondition;
        inCondition = true;
        parseBlock();
        inCondition = outerInCondition;
    }

    /** Returns whether, without {@code set -e}, a later statement or iteration of {@code block} could hide a failure. */
    private static boolean needsErrexit(List<Statement> block, boolean loop) {
        return block.stream().anyMatch(statement -> {
            Command command = statement.getLastPipeline().getLastCommand();
            boolean followed = loop || !statement.equals(block.get(block.size() - 1));
            return command.needsErrexit() || (followed && !statement.operators().contains("||") && !command.isFilter());
        });
    }

    /** Reads the first of {@code tokens} that is next, and returns it or the empty string. */
    private String acceptFirstToken(String... tokens) {
        return Stream.of(tokens).filter(scanner::acceptToken).findFirst().orElse("");
    }
}
