package io.mergeq.config.shell;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Pipelines that are joined by {@code &&} and {@code ||}. Every {@code start} and {@code end} is an offset in the script.
 *
 * @param operators the operator after each element of {@code pipelines}; after the last, {@code &} or the empty string
 * @param condition whether it is part of the condition of an {@code if}, {@code while} or {@code until}
 */
record Statement(List<Pipeline> pipelines, List<String> operators, boolean condition, int end) {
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

        /** Returns whether {@code grep} decides its status although an earlier command can fail too. */
        boolean searchesCommandOutput() {
            return getLastCommand().isGrep() && !commands.stream().allMatch(Command::isFilter);
        }
    }

    /** The statements in {@code $(...)}, backquotes or {@code <(...)}. */
    record Substitution(int start, String text, List<Statement> statements) {}

    /**
     * A simple or compound command.
     *
     * @param words the name and the arguments, without assignments and redirections; of a compound command, its keyword
     * @param needsErrexit whether only {@code set -e} ends it after a failure, because it runs further statements
     */
    record Command(int start, int end, List<String> words, List<Substitution> substitutions, boolean needsErrexit) {
        /** The name of a {@code while true} loop. */
        static final String ENDLESS_LOOP = "while true";

        private static final Pattern GREP = Pattern.compile("[efz]?grep|rg");
        private static final Set<String> PREDICATES = Set.of("[", "[[", "((", "test", "which", "type", "hash");
        private static final Pattern FILTER = Pattern.compile(
                "yes|seq|echo|printf|cat|tail|head|tr|cut|sed|fold|base64|od|hexdump|xxd|" + ENDLESS_LOOP);

        String getName() {
            return words.isEmpty() ? "" : words.get(0).substring(words.get(0).lastIndexOf('/') + 1);
        }

        boolean isGrep() {
            return GREP.matcher(getName()).matches() || startsWith("git", "grep");
        }

        /** Returns whether a status other than 0 means "false" and not "failed". */
        boolean isPredicate() {
            return isGrep() || PREDICATES.contains(getName()) || startsWith("command", "-v");
        }

        /** Returns whether it only generates or transforms text, perhaps without end, so that stopping it loses no result. */
        boolean isFilter() {
            return isGrep() || FILTER.matcher(getName()).matches();
        }

        private boolean startsWith(String name, String argument) {
            return getName().equals(name) && words.size() > 1 && words.get(1).equals(argument);
        }
    }

    Pipeline getLastPipeline() {
        return pipelines.get(pipelines.size() - 1);
    }

    boolean isBackground() {
        return operators.contains("&");
    }

    /** Returns the index of the first pipeline whose failure no {@code ||} handles. */
    int findFirstUnhandledIndex() {
        return operators.lastIndexOf("||") + 1;
    }
}
