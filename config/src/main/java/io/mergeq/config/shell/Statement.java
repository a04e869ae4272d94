package io.mergeq.config.shell;

import java.util.List;
import java.util.stream.Stream;

/**
 * Pipelines that are joined by {@code &&} and {@code ||}. Every {@code start} and {@code end} is an offset in the script.
 *
 * @param operators the operator after each element of {@code pipelines}; after the last, {@code &} or the empty string
 */
record Statement(List<Pipeline> pipelines, List<String> operators, int end) {
    /** Commands that are joined by {@code |}. */
    record Pipeline(int start, boolean negated, List<Command> commands) {
        Command getLastCommand() {
            return commands.get(commands.size() - 1);
        }

        int getEnd() {
            return getLastCommand().end();
        }

        boolean isPredicate() {
            return getLastCommand().isPredicate();
        }

        /** Returns whether a predicate such as {@code grep} decides its status although an earlier command can fail too. */
        boolean searchesCommandOutput() {
            return isPredicate()
                    && !commands.subList(0, commands.size() - 1).stream().allMatch(Command::isFilter);
        }

        /** Returns whether it passes the output of {@code grep} to a filter whose status does not depend on a match. */
        boolean formatsMatches() {
            return !isPredicate()
                    && (getLastCommand().isFilter() || getLastCommand().hasName("sort", "uniq", "tee", "wc"))
                    && commands.stream().anyMatch(Command::isGrep);
        }
    }

    /** The statements in {@code $(...)}, backquotes, {@code <(...)} or {@code >(...)}. The range excludes the brackets. */
    record Substitution(char opener, int start, int end, List<Statement> statements) {
        boolean isProcessSubstitution() {
            return opener == '<' || opener == '>';
        }
    }

    /** Returns the commands of {@code block}, without those inside them. */
    static Stream<Command> streamCommands(List<Statement> block) {
        return block.stream()
                .flatMap(statement -> statement.pipelines.stream())
                .flatMap(pipeline -> pipeline.commands.stream());
    }

    /** Returns the commands of {@code block} at every depth, including those of nested scripts. */
    static Stream<Command> streamAllCommands(List<Statement> block) {
        return streamCommands(block)
                .flatMap(command -> Stream.concat(
                        Stream.of(command), command.streamBlocks().flatMap(Statement::streamAllCommands)));
    }

    /** Returns whether {@code block} sets the option {@code pipefail} of the shell that runs it. */
    static boolean setsPipefail(List<Statement> block) {
        return streamCommands(block).anyMatch(Command::setsPipefail);
    }

    Pipeline getLastPipeline() {
        return pipelines.get(pipelines.size() - 1);
    }

    boolean isBackground() {
        return operators.get(operators.size() - 1).equals("&");
    }

    /** Returns the index of the first pipeline whose failure no {@code ||} handles. */
    int findFirstUnhandledIndex() {
        return operators.lastIndexOf("||") + 1;
    }

    /** Returns the index of the first unhandled pipeline that is not a leading condition, as in {@code [ -f x ] && make}. */
    int findFirstRequiredIndex() {
        int index = findFirstUnhandledIndex();
        while (index < pipelines.size() - 1 && pipelines.get(index).isPredicate()) {
            index++;
        }
        return index;
    }

    /**
     * Returns whether it has the form {@code [ -f x ] && sh x}. That condition is no assertion, because running
     * {@code x} would fail without it anyway.
     */
    boolean runsOptionalFile() {
        if (findFirstRequiredIndex() != 1
                || findFirstUnhandledIndex() != 0
                || pipelines.get(0).negated()) {
            return false;
        }
        Command guarded = pipelines.get(1).commands().get(0);
        List<Word> words = guarded.words();
        int programWordCount = guarded.hasName("sh", "bash", ".", "source", "python3", "python", "node") ? 2 : 1;
        return pipelines.get(0).getLastCommand().findExistenceOperand().stream()
                .map(Statement::removeCurrentDirectory)
                .anyMatch(operand -> words.stream()
                        .limit(programWordCount)
                        .anyMatch(word -> removeCurrentDirectory(word.value()).equals(operand)));
    }

    private static String removeCurrentDirectory(String path) {
        return path.replaceFirst("^\\./", "");
    }

    /** Returns whether it ends in {@code || true}. */
    boolean ignoresFailure() {
        return pipelines.size() > 1
                && operators.get(pipelines.size() - 2).equals("||")
                && getLastPipeline().commands.size() == 1
                && getLastPipeline().getLastCommand().hasName("true", ":");
    }
}
