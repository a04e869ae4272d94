package io.mergeq.config.shell;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The background jobs that no {@code wait} or {@code kill} of a script can refer to. Each may be a server or a test. */
final class AbandonedJobs {
    /** Matches {@code $!}, and in group 1 the variable to which it is assigned. */
    private static final Pattern PROCESS_ID = Pattern.compile("(?:\\b(\\w++)=\"?)?\\$(?:!|\\{!})");

    private final Set<Statement> jobs = Collections.newSetFromMap(new IdentityHashMap<>());
    private final String scriptText;
    private final Map<String, Long> countsByWord;
    private final JobReferences references;
    private final boolean endsJobs;

    AbandonedJobs(String scriptText, List<Statement> statements) {
        List<Command> commands = Statement.streamAllCommands(statements).toList();
        this.scriptText = scriptText;
        this.countsByWord =
                Stream.of(scriptText.split("\\W+")).collect(Collectors.groupingBy(word -> word, Collectors.counting()));
        this.references = new JobReferences(scriptText, statements);
        this.endsJobs = !references.listCommands().isEmpty();
        addUnidentifiedJobs(scriptText, statements);
        if (endsJobs && mayEndUnidentifiedJobs(commands)) {
            jobs.clear();
        }
    }

    boolean contains(Statement job) {
        return jobs.contains(job);
    }

    /** Adds each job whose process id is not read for a {@code wait} or {@code kill} before the next job of {@code block} starts. */
    private void addUnidentifiedJobs(String text, List<Statement> block) {
        int nextJobEnd = text.length();
        for (int index = block.size() - 1; index >= 0; index--) {
            Statement statement = block.get(index);
            if (statement.isBackground()) {
                if (!statement.ignoresFailure() && !(endsJobs && readsProcessId(text, statement.end(), nextJobEnd))) {
                    jobs.add(statement);
                }
                nextJobEnd = statement.end();
            }
        }
        for (Command command : Statement.streamCommands(block).toList()) {
            command.conditions().forEach(condition -> addUnidentifiedJobs(text, condition));
            command.bodies().forEach(body -> addUnidentifiedJobs(text, body));
            command.substitutions().forEach(substitution -> addUnidentifiedJobs(text, substitution.statements()));
            command.nestedScript().ifPresent(script -> addUnidentifiedJobs(script.text(), script.statements()));
        }
    }

    private boolean readsProcessId(String text, int start, int end) {
        return PROCESS_ID
                .matcher(text)
                .region(start, end)
                .results()
                .anyMatch(match -> match.group(1) == null
                        ? references.mayUseExpansion(text, match.start())
                        : countsByWord.getOrDefault(match.group(1), 0L) != 1
                                && references.mayUseVariable(match.group(1)));
    }

    /** Returns whether {@code commands} may end all of {@link #jobs} without a process id that follows the job. */
    private boolean mayEndUnidentifiedJobs(List<Command> commands) {
        long referenceCount = references.listCommands().stream()
                .filter(command -> command.hasName("wait", "kill"))
                .flatMap(command -> command.getArguments().stream())
                .filter(argument -> argument.startsWith("%") || argument.equals("-n"))
                .count();
        boolean mayRepeat = commands.stream()
                .anyMatch(command ->
                        command.kind() == Command.Kind.LOOP || command.kind() == Command.Kind.FUNCTION_DEFINITION);
        return referenceCount >= jobs.size()
                || (referenceCount > 0 && mayRepeat)
                || commands.stream().anyMatch(command -> mayEndAnyJob(command) || readsProcessIdLater(command));
    }

    private static boolean mayEndAnyJob(Command command) {
        List<String> arguments = command.getArguments();
        return command.hasName("jobs", "pgrep", "pidof", "ps", "lsof", "pkill", "killall")
                || (command.hasName("wait") && arguments.stream().allMatch(List.of("-f", "--")::contains))
                || (command.hasName("kill") && arguments.contains("0"));
    }

    /** A trap or a function can read the process id of a job that follows its definition. */
    private boolean readsProcessIdLater(Command command) {
        return (command.hasName("trap") && command.getArguments().stream().anyMatch(word -> word.contains("$!")))
                || (command.kind() == Command.Kind.FUNCTION_DEFINITION
                        && command.end() <= scriptText.length()
                        && readsProcessId(scriptText, command.start(), command.end()));
    }
}
