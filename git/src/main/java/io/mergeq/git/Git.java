package io.mergeq.git;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs the git program in one directory, with a timeout, in the C locale, and without a shell or prompts. Instances are
 * immutable and thread-safe. Interrupting the calling thread ends the command.
 *
 * <p>The JVM encodes arguments in its own locale, so users' text belongs on standard input, which is always UTF-8.
 */
public final class Git {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
    private static final Pattern VERSION = Pattern.compile("(\\d+)\\.(\\d+)");
    private static final Pattern URL_CREDENTIALS = Pattern.compile("://([^/\\s]*|[^/\\s:@]*:\\S*)@");

    /** The inherited variables that say how to reach a remote. Every other {@code GIT_} variable is removed. */
    private static final Pattern TRANSPORT_VARIABLE = Pattern.compile("GIT_(SSH|SSL|PROXY|HTTP|ASKPASS|CONFIG_).*");

    /** The exit statuses after SIGHUP, SIGINT, SIGKILL and SIGTERM. They say nothing about the repository. */
    private static final Set<Integer> KILLED_STATUSES = Set.of(129, 130, 137, 143);

    private static final List<String> FIXED_OPTIONS = List.of(
            "--no-replace-objects",
            "-c",
            "core.hooksPath=/dev/null",
            "-c",
            "core.attributesFile=/dev/null",
            "-c",
            "core.excludesFile=/dev/null",
            "-c",
            "protocol.version=2");

    private final Path directory;
    private final Duration timeout;
    private final Map<String, String> environment;
    private final boolean readsUserConfig;
    private final ResultCheck resultCheck;
    private final StallDetector.@Nullable MonitorFactory stallDetector;
    private final List<String> commandPrefix;
    private final int maxOutputBytes;

    /** Receives the result of each command before it is returned. */
    interface ResultCheck {
        void checkResult(GitResult result) throws GitException;
    }

    /** Creates a runner that ignores the system's and the user's git configuration. */
    public Git(Path directory) {
        this(directory, DEFAULT_TIMEOUT, Map.of(), false, result -> {}, null, List.of(), Integer.MAX_VALUE);
    }

    private Git(
            Path directory,
            Duration timeout,
            Map<String, String> environment,
            boolean readsUserConfig,
            ResultCheck resultCheck,
            StallDetector.@Nullable MonitorFactory stallDetector,
            List<String> commandPrefix,
            int maxOutputBytes) {
        this.directory = directory;
        this.timeout = timeout;
        this.environment = environment;
        this.readsUserConfig = readsUserConfig;
        this.resultCheck = resultCheck;
        this.stallDetector = stallDetector;
        this.commandPrefix = commandPrefix;
        this.maxOutputBytes = maxOutputBytes;
    }

    /** Returns {@code text} with the user name and password of each URL replaced. */
    public static String redactCredentials(String text) {
        return URL_CREDENTIALS.matcher(text).replaceAll("://***@");
    }

    public Git withTimeout(Duration newTimeout) {
        return new Git(
                directory,
                newTimeout,
                environment,
                readsUserConfig,
                resultCheck,
                stallDetector,
                commandPrefix,
                maxOutputBytes);
    }

    /** Returns a runner that throws an {@link OutputLimitException} instead of reading more than {@code maxBytes}. */
    public Git withOutputLimit(int maxBytes) {
        return new Git(
                directory, timeout, environment, readsUserConfig, resultCheck, stallDetector, commandPrefix, maxBytes);
    }

    public Git withVariable(String name, String value) {
        Map<String, String> extended = new HashMap<>(environment);
        extended.put(name, value);
        return new Git(
                directory,
                timeout,
                extended,
                readsUserConfig,
                resultCheck,
                stallDetector,
                commandPrefix,
                maxOutputBytes);
    }

    /** Returns a runner that puts the words of {@code prefix}, such as a sandbox's command line, before {@code git}. */
    public Git withCommandPrefix(List<String> prefix) {
        return new Git(
                directory, timeout, environment, readsUserConfig, resultCheck, stallDetector, prefix, maxOutputBytes);
    }

    /** Returns a runner that reads the user's configuration, for its credential helpers, proxies and SSH settings. */
    Git withUserConfig() {
        return new Git(
                directory, timeout, environment, true, resultCheck, stallDetector, commandPrefix, maxOutputBytes);
    }

    Git withResultCheck(ResultCheck newCheck) {
        return new Git(
                directory,
                timeout,
                environment,
                readsUserConfig,
                newCheck,
                stallDetector,
                commandPrefix,
                maxOutputBytes);
    }

    Git withStallDetector(StallDetector.MonitorFactory newDetector) {
        return new Git(
                directory,
                timeout,
                environment,
                readsUserConfig,
                resultCheck,
                newDetector,
                commandPrefix,
                maxOutputBytes);
    }

    /** Runs git, and throws unless it exits with status 0. */
    public GitResult runCommand(String... arguments) throws GitException {
        return runWithInput("", arguments);
    }

    /** Runs git with {@code input} on standard input, and throws unless it exits with status 0. */
    public GitResult runWithInput(String input, String... arguments) throws GitException {
        return runUnchecked(input, List.of(arguments)).requireSuccess();
    }

    /** Runs git with {@code input} on standard input, and returns its result whatever its exit status, unless it was killed. */
    public GitResult runUnchecked(String input, List<String> arguments) throws GitException {
        ProcessBuilder builder = createProcessBuilder(arguments);
        String subcommand = arguments.get(0);
        GitProcess.Monitor monitor = stallDetector == null
                ? null
                : stallDetector.createMonitor(
                        builder,
                        subcommand,
                        timeout,
                        () -> createProcessBuilder(List.of("ls-remote", "--heads", Mirror.REMOTE)));
        GitResult result = GitProcess.runProcess(builder, subcommand, input, timeout, maxOutputBytes, monitor);
        resultCheck.checkResult(result);
        if (KILLED_STATUSES.contains(result.exitStatus())) {
            throw result.toException();
        }
        return result;
    }

    ProcessBuilder createProcessBuilder(List<String> arguments) {
        List<String> command = new ArrayList<>(commandPrefix);
        command.add("git");
        // The hooks of a local remote would inherit the option, and their patterns would match no file.
        if (!arguments.get(0).equals("push")) {
            command.add("--literal-pathspecs");
        }
        command.addAll(FIXED_OPTIONS);
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
        configureEnvironment(builder.environment());
        return builder;
    }

    void requireSupportedVersion() throws GitException {
        String version = runCommand("version").getFirstLine();
        Matcher matcher = VERSION.matcher(version);
        if (!matcher.find()
                || Integer.parseInt(matcher.group(1)) * 1_000 + Integer.parseInt(matcher.group(2)) < 2_039) {
            throw new GitException("git 2.39 or later is required, but found " + version);
        }
    }

    private void configureEnvironment(Map<String, String> variables) {
        variables
                .keySet()
                .removeIf(name -> name.startsWith("GIT_")
                        && !name.equals("GIT_EXEC_PATH")
                        && (!TRANSPORT_VARIABLE.matcher(name).matches()
                                || (!readsUserConfig && name.startsWith("GIT_CONFIG_"))));
        if (!readsUserConfig) {
            variables.put("GIT_CONFIG_GLOBAL", "/dev/null");
            variables.put("GIT_CONFIG_NOSYSTEM", "1");
        }
        variables.put("GIT_ATTR_NOSYSTEM", "1");
        // A damaged repository must not make git continue in a repository that contains its directory.
        variables.put(
                "GIT_CEILING_DIRECTORIES",
                directory.toAbsolutePath().resolve("..").normalize().toString());
        variables.put("LC_ALL", "C");
        variables.put("GIT_TERMINAL_PROMPT", "0");
        variables.put("GCM_INTERACTIVE", "never");
        variables.put("SSH_ASKPASS", "false");
        variables.put("SSH_ASKPASS_REQUIRE", "force");
        variables.putAll(environment);
    }
}
