package io.mergeq.config.shell;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@code wait} and {@code kill} commands that a script can run if it neither fails nor gets a signal. */
final class JobReferences {
    /** Matches an option, a job's number, {@code $!}, or a variable, whose name is group 1. */
    private static final Pattern DIRECT_OPERAND =
            Pattern.compile("-[-\\w]*|%\\d+|\"?-?\\$\\{?(?:!|([A-Za-z_]\\w*))}?\"?");

    /** A command, and the script or nested script to which its offsets refer. */
    private record Reference(String text, Command command) {
        Stream<String> streamOperands() {
            return command.words().stream().skip(1).map(word -> text.substring(word.start(), word.getEnd()));
        }
    }

    private final List<Reference> references = new ArrayList<>();
    private final List<Reference> uncalledDefinitions = new ArrayList<>();
    private final Set<String> variables;
    private final boolean areDirect;

    JobReferences(String scriptText, List<Statement> statements) {
        addCommands(scriptText, statements);
        addCalledFunctions();
        references.removeIf(reference -> !reference.command.endsJob());
        List<String> operands =
                references.stream().flatMap(Reference::streamOperands).toList();
        this.variables = operands.stream()
                .map(DIRECT_OPERAND::matcher)
                .filter(match -> match.matches() && match.group(1) != null)
                .map(match -> match.group(1))
                .collect(Collectors.toSet());
        this.areDirect = references.stream().allMatch(reference -> reference.command.hasName("wait", "kill"))
                && operands.stream().allMatch(DIRECT_OPERAND.asMatchPredicate())
                && variables.stream().allMatch(variable -> holdsOnlyProcessIds(scriptText, variable));
    }

    List<Command> listCommands() {
        return references.stream().map(Reference::command).toList();
    }

    /** Returns whether the value of {@code variable} may reach one of these commands. */
    boolean mayUseVariable(String variable) {
        return !areDirect || variables.contains(variable);
    }

    /** Returns whether the expansion at {@code offset} of {@code text}, which is not assigned, may reach one of them. */
    boolean mayUseExpansion(String text, int offset) {
        return !areDirect
                || references.stream()
                        .anyMatch(reference -> reference.text.equals(text)
                                && reference.command.start() <= offset
                                && offset < reference.command.end());
    }

    /** Returns whether each occurrence of {@code variable} expands it or assigns {@code $!} to it. */
    private static boolean holdsOnlyProcessIds(String scriptText, String variable) {
        return !Pattern.compile("(?<![\\w$]|\\$\\{)" + variable + "\\b(?!=\"?\\$!\"?(?![^\\s;&)]))")
                .matcher(scriptText)
                .find();
    }

    private void addCommands(String text, List<Statement> block) {
        for (Command command : Statement.streamCommands(block).toList()) {
            if (command.kind() == Command.Kind.FUNCTION_DEFINITION) {
                uncalledDefinitions.add(new Reference(text, command));
                continue;
            }
            if (command.hasName("trap")
                    && command.getArguments().stream().noneMatch(word -> word.matches("(?i)EXIT|RETURN|0|\0"))) {
                continue;
            }
            references.add(new Reference(text, command));
            command.conditions().forEach(condition -> addCommands(text, condition));
            command.bodies().forEach(body -> addCommands(text, body));
            command.substitutions().forEach(substitution -> addCommands(text, substitution.statements()));
            command.nestedScript().ifPresent(script -> addCommands(script.text(), script.statements()));
        }
    }

    private void addCalledFunctions() {
        for (int index = 0; index < references.size(); index++) {
            Command caller = references.get(index).command;
            for (Reference definition : List.copyOf(uncalledDefinitions)) {
                if (caller.hasName(".", "source") || caller.mayHaveName(Functions.getName(definition.command))) {
                    uncalledDefinitions.removeIf(candidate -> candidate.command.start() == definition.command.start()
                            && candidate.text.equals(definition.text));
                    addCommands(definition.text, definition.command.bodies().get(0));
                }
            }
        }
    }
}
