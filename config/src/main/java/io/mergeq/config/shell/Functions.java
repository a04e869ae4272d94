package io.mergeq.config.shell;

import io.mergeq.config.shell.Command.Kind;
import io.mergeq.config.shell.Statement.Pipeline;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** The functions that a script defines anywhere, and what a command does once their calls are followed. */
final class Functions {
    /** Commands whose status does not matter, unless they redirect to a file. */
    private static final Set<String> INFALLIBLE_NAMES = Set.of(
            "",
            ":",
            "true",
            "echo",
            "printf",
            "sleep",
            "exit",
            "return",
            "break",
            "continue",
            "local",
            "declare",
            "export",
            "readonly",
            "set",
            "shift",
            "unset",
            "trap");

    private final List<Command> definitions;
    private final Set<String> namesNeedingErrexit;
    private final Set<String> namesHidingStatus;
    private final Set<String> namesStartingJobs;
    private final Set<String> namesEndingJobs;

    Functions(List<Command> definitions) {
        this.definitions = definitions;
        this.namesNeedingErrexit = findNames((body, names) -> needsErrexit(body, false, names));
        this.namesHidingStatus = findNames(Functions::mayExitWithZero);
        this.namesStartingJobs = findNames(Functions::startsJob);
        this.namesEndingJobs = findNames(Functions::endsJob);
    }

    boolean isEmpty() {
        return definitions.isEmpty();
    }

    /** Returns whether {@code block} starts a job whose status matters, but has neither a {@code wait} nor a {@code kill}. */
    boolean abandonsJob(List<Statement> block) {
        return startsJob(block, namesStartingJobs) && !endsJob(block, namesEndingJobs);
    }

    private static boolean startsJob(List<Statement> block, Set<String> names) {
        return block.stream().anyMatch(statement -> statement.isBackground() && !statement.ignoresFailure())
                || Statement.streamCommands(block)
                        .anyMatch(command -> names.contains(command.getName())
                                || (command.kind() != Kind.FUNCTION_DEFINITION
                                        && command.kind() != Kind.SUBSHELL
                                        && command.bodies().stream().anyMatch(body -> startsJob(body, names))));
    }

    private static boolean endsJob(List<Statement> block, Set<String> names) {
        return Statement.streamAllCommands(block).anyMatch(command -> command.endsJob() || callsAny(command, names));
    }

    /** Returns whether {@code command} may run shell code in the current process. */
    boolean runsShellCode(Command command) {
        return command.kind() != Kind.SIMPLE
                || command.hasComputedName()
                || command.hasName("eval", ".", "source")
                || definitions.stream().anyMatch(definition -> command.mayHaveName(getName(definition)));
    }

    /** Returns whether, without {@code set -e}, a failure inside {@code command} may be missing from its status. */
    boolean needsErrexit(Command command) {
        return needsErrexit(command, namesNeedingErrexit);
    }

    boolean needsErrexit(List<Statement> block) {
        return needsErrexit(block, false, namesNeedingErrexit);
    }

    /** Returns whether {@code block} has an {@code exit} whose status is not a positive constant. */
    boolean mayExitWithZero(List<Statement> block) {
        return mayExitWithZero(block, namesHidingStatus);
    }

    private static boolean mayExitWithZero(List<Statement> block, Set<String> names) {
        return Statement.streamAllCommands(block)
                .anyMatch(command -> callsAny(command, names)
                        || (command.hasName("exit")
                                && !String.join(" ", command.getArguments()).matches("[1-9]\\d?")));
    }

    /** Returns the least set of names whose bodies pass {@code test}, which is given the names found so far. */
    private Set<String> findNames(BiPredicate<List<Statement>, Set<String>> test) {
        Set<String> names = new HashSet<>();
        int previousSize;
        do {
            previousSize = names.size();
            for (Command definition : definitions) {
                if (!names.contains(getName(definition))
                        && test.test(definition.bodies().get(0), names)) {
                    names.add(getName(definition));
                }
            }
        } while (names.size() > previousSize);
        return names;
    }

    private static boolean needsErrexit(Command command, Set<String> names) {
        return command.kind() != Kind.FUNCTION_DEFINITION
                && (callsAny(command, names)
                        || command.bodies().stream()
                                .anyMatch(body -> needsErrexit(body, command.kind() == Kind.LOOP, names))
                        || command.substitutions().stream()
                                .anyMatch(substitution -> needsErrexit(substitution.statements(), false, names))
                        || command.nestedScript().stream()
                                .filter(script -> !script.startsShell())
                                .anyMatch(script -> needsErrexit(
                                        script.statements(), script.kind() == NestedScript.Kind.TRAP, names)));
    }

    /** {@code discardsStatus} says that even the last statement's status can be lost, as in a loop or a trap. */
    private static boolean needsErrexit(List<Statement> block, boolean discardsStatus, Set<String> names) {
        for (int index = 0; index < block.size(); index++) {
            Statement statement = block.get(index);
            boolean isFollowed = discardsStatus || index < block.size() - 1;
            if ((isFollowed && canFail(statement))
                    || listRequiredPipelines(statement).stream()
                            .flatMap(pipeline -> pipeline.commands().stream())
                            .anyMatch(command -> needsErrexit(command, names))) {
                return true;
            }
        }
        return false;
    }

    private static boolean canFail(Statement statement) {
        return !statement.isBackground()
                && listRequiredPipelines(statement).stream()
                        .anyMatch(pipeline -> pipeline.negated()
                                || pipeline.commands().size() > 1
                                || canFail(pipeline.getLastCommand()));
    }

    private static boolean canFail(Command command) {
        if (command.opensFile()) {
            return true;
        }
        return switch (command.kind()) {
            case SIMPLE ->
                !INFALLIBLE_NAMES.contains(command.getName())
                        || (command.words().isEmpty()
                                && !command.substitutions().isEmpty());
            case EXPRESSION, SUBSHELL -> true;
            case BLOCK, LOOP -> command.bodies().stream().flatMap(List::stream).anyMatch(Functions::canFail);
            case FUNCTION_DEFINITION -> false;
        };
    }

    private static List<Pipeline> listRequiredPipelines(Statement statement) {
        return statement
                .pipelines()
                .subList(
                        statement.findFirstRequiredIndex(),
                        statement.pipelines().size());
    }

    private static boolean callsAny(Command command, Set<String> names) {
        return names.stream().anyMatch(command::mayHaveName);
    }

    static String getName(Command definition) {
        return definition.words().get(0).value();
    }
}
