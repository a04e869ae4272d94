package io.mergeq.config.shell;

import com.google.common.collect.Lists;
import io.mergeq.config.shell.Statement.Substitution;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A simple or compound command.
 *
 * @param words the name and the arguments, without assignments and redirections; of a function definition, its name
 * @param conditions the conditions of an {@code if}, {@code while} or {@code until}
 * @param bodies the other blocks of a compound command
 * @param opensFile whether it has a redirection that can fail
 */
record Command(
        Kind kind,
        int start,
        int end,
        List<Word> words,
        List<Substitution> substitutions,
        List<List<Statement>> conditions,
        List<List<Statement>> bodies,
        Optional<NestedScript> nestedScript,
        boolean hasHereDocument,
        boolean opensFile) {
    private static final Set<String> GREPS = Set.of("grep", "egrep", "fgrep", "zgrep", "rg");
    private static final Set<String> PREDICATES = Set.of("[", "test", "which", "type", "hash");
    private static final Set<String> FILTERS = Set.of(
            "yes", "seq", "echo", "printf", "cat", "tail", "head", "tr", "cut", "sed", "fold", "base64", "od",
            "hexdump", "xxd");
    private static final Set<String> LOOKUPS = Set.of("ls", "find", "cat", "head", "tail", "stat", "readlink");
    private static final Pattern DISCARDED_ERRORS = Pattern.compile("\\s2>(\\s*+/dev/null|&-)");
    private static final Pattern SYSTEM_DIRECTORY = Pattern.compile("^(/usr(/local)?)?/bin/");

    /** xargs(1) would replace a placeholder in inserted text too, so it must have a character which that text lacks. */
    private static final Pattern XARGS_PREFIX =
            Pattern.compile("xargs( --(?!replace=)\\S*+| -[0rtx]*+([adnsLP] ?\\S++)?(?= |$)"
                    + "| (-[0rtx]*+(I ?|i)|--replace=)(?=\\S*[%@{}_#+A-Zac-gj-mo-rt-z])[^\\s\\x00]++| -i)*");

    enum Kind {
        SIMPLE,

        /** {@code [[ ]]} or {@code (( ))}. */
        EXPRESSION,

        /** A command that runs at most one of its bodies, once. */
        BLOCK,

        SUBSHELL,

        /** A loop, or a {@code case} that can run several bodies. */
        LOOP,

        FUNCTION_DEFINITION
    }

    /** Returns whether this class assumes that {@code name} is the standard program. */
    static boolean isKnownProgram(String name) {
        return GREPS.contains(name) || PREDICATES.contains(name) || FILTERS.contains(name);
    }

    /** Removes only a system directory, because {@code ./test} is not the standard program. */
    static String getProgramName(Word word) {
        return SYSTEM_DIRECTORY.matcher(word.value()).replaceFirst("");
    }

    /** Returns the index of the word that names what runs, after any {@code command} or {@code builtin}. */
    static int findNameIndex(List<Word> words) {
        int index = 0;
        while (index < words.size() - 1
                && Set.of("command", "builtin").contains(words.get(index).value())
                && !words.get(index + 1).value().startsWith("-")) {
            index++;
        }
        return index;
    }

    /** Returns the name of a simple command, or the empty string. */
    String getName() {
        return kind != Kind.SIMPLE || words.isEmpty() ? "" : getProgramName(words.get(findNameIndex(words)));
    }

    boolean hasName(String... names) {
        return List.of(names).contains(getName());
    }

    List<String> getArguments() {
        return words.stream().skip(findNameIndex(words) + 1L).map(Word::value).toList();
    }

    boolean hasComputedName() {
        return !getName().isEmpty() && words.get(findNameIndex(words)).isComputed();
    }

    /** Returns whether its name is {@code name}, or has an expansion that may make it so. */
    boolean mayHaveName(String name) {
        String pattern = getName();
        int firstIndex = pattern.indexOf(Word.EXPANSION);
        return firstIndex < 0
                ? pattern.equals(name)
                : !pattern.contains("/")
                        && name.startsWith(pattern.substring(0, firstIndex))
                        && name.endsWith(pattern.substring(pattern.lastIndexOf(Word.EXPANSION) + 1));
    }

    boolean setsLastPipe() {
        return hasName("shopt") && getArguments().containsAll(List.of("-s", "lastpipe"));
    }

    boolean hasPipefailOption() {
        List<String> arguments = getArguments();
        int index = arguments.indexOf("pipefail");
        return index > 0 && arguments.get(index - 1).startsWith("-");
    }

    boolean setsPipefail() {
        return (hasName("set") && hasPipefailOption())
                || (kind != Kind.SUBSHELL && bodies.stream().anyMatch(Statement::setsPipefail))
                || nestedScript.stream()
                        .anyMatch(script -> !script.startsShell() && Statement.setsPipefail(script.statements()));
    }

    boolean exportsFunction() {
        return hasName("export", "declare", "typeset")
                && getArguments().stream().anyMatch(word -> word.matches("-\\w*f\\w*"));
    }

    boolean endsJob() {
        boolean onlyProbes = String.join(" ", getArguments()).matches("(?s)(-0|-[sn] 0|-[lL])( .*)?");
        return hasName("wait")
                || (hasName("kill", "pkill", "killall") && !onlyProbes)
                || (hasName("xargs") && getArguments().contains("kill"));
    }

    /** Returns whether it is a filter that exits once it has seen the first lines or a match. */
    boolean stopsReadingEarly() {
        List<String> values = words.stream().map(Command::getProgramName).toList();
        return values.contains("head")
                || (values.stream().anyMatch(GREPS::contains)
                        && values.stream().anyMatch(word -> word.matches("-[a-zA-Z]*[qm]\\w*|--(quiet|max-count).*")))
                || (values.contains("sed")
                        && values.stream().anyMatch(word -> word.matches("(?s).*[/\\d;] ?[qQ][;} ]*")));
    }

    /** Returns whether it is a standard program that cannot be a server. */
    boolean isTextUtility() {
        return isFilter() || LOOKUPS.contains(getName()) || hasName("git", "sort", "uniq", "awk", "jq", "pwd", "wc");
    }

    /** Returns whether it only looks something up, and discards the message that this is absent. */
    boolean isSilentLookup(String text) {
        boolean isLookup = isGrep()
                || (LOOKUPS.contains(getName())
                        && getArguments().stream().noneMatch(word -> word.matches("-(exec|ok)(dir)?|-delete")))
                || Stream.of("describe", "rev-parse").anyMatch(argument -> startsWith("git", argument));
        return (isLookup && DISCARDED_ERRORS.matcher(text).region(start, end).find())
                || (hasName("grep", "egrep", "fgrep")
                        && getArguments().stream()
                                .anyMatch(word -> word.matches("-[a-zA-Z]*s[a-zA-Z]*|--no-messages")));
    }

    /** Returns the file whose existence is all that it tests. */
    Optional<String> findExistenceOperand() {
        List<String> arguments = getArguments();
        boolean testsExistence = hasName("test", "[")
                && arguments.size() == (hasName("[") ? 3 : 2)
                && arguments.get(0).matches("-[ef]");
        return testsExistence ? Optional.of(arguments.get(1)) : Optional.empty();
    }

    boolean isGrep() {
        return GREPS.contains(getName()) || startsWith("git", "grep");
    }

    /** Returns the name of the {@code grep} that it runs as {@code xargs grep} or {@code find -exec grep {} +}. */
    Optional<Word> findStartedGrep() {
        for (int index = 1; index < words.size(); index++) {
            String prefix = String.join(" ", Lists.transform(words.subList(0, index), Command::getProgramName));
            if (GREPS.contains(getProgramName(words.get(index)))
                    && (XARGS_PREFIX.matcher(prefix).matches()
                            || (prefix.matches("(?s)find .*-exec(dir)?")
                                    && getArguments().contains("+")
                                    && !getArguments().contains(";")))) {
                return Optional.of(words.get(index));
            }
        }
        return Optional.empty();
    }

    /** Returns whether the status 1 means "false" and not "failed". */
    boolean isPredicate() {
        return kind == Kind.EXPRESSION || isGrep() || PREDICATES.contains(getName()) || startsWith("command", "-v");
    }

    /** Returns whether SIGPIPE may end it, because it only generates or transforms text, or has no other end. */
    boolean isFilter() {
        return isGrep() || FILTERS.contains(getName()) || isEndlessLoop();
    }

    /** Returns every block that is directly inside it. */
    Stream<List<Statement>> streamBlocks() {
        return Stream.of(
                        conditions.stream(),
                        bodies.stream(),
                        substitutions.stream().map(Substitution::statements),
                        nestedScript.stream().map(NestedScript::statements))
                .flatMap(blocks -> blocks);
    }

    private boolean isEndlessLoop() {
        return kind == Kind.LOOP
                && !conditions.isEmpty()
                && Statement.streamCommands(conditions.get(0)).allMatch(command -> command.hasName("true", ":"))
                && Statement.streamAllCommands(bodies.get(0))
                        .noneMatch(command -> command.hasName("break", "exit", "return"));
    }

    private boolean startsWith(String name, String argument) {
        return hasName(name) && getArguments().indexOf(argument) == 0;
    }
}
