package io.mergeq.git;

import java.time.Duration;
import java.util.Iterator;
import java.util.regex.Pattern;

/** Turns a configured command into a script for {@code bash --posix} that ends at the first command that fails. */
public final class ShellScript {
    private static final Duration PARSE_TIMEOUT = Duration.ofMinutes(1);

    /** Finds a command that makes an {@code &&} list a conditional statement, as in {@code [ -f x ] && exit 1}. */
    private static final Pattern CONDITIONAL = Pattern.compile("(^|[;|&({])\\s*(\\[|test|grep|command|exit)(\\s|;|$)");

    /** Finds a pipeline whose result {@code pipefail} could invert, through SIGPIPE or a {@code grep} without a match. */
    private static final Pattern FILTER_PIPELINE = Pattern.compile("(?<!\\|)\\|[\\s\\\\]*([ef]?grep|head)\\b");

    private ShellScript() {}

    /**
     * Returns {@code command} under {@code set -e} and, unless it has a {@link #FILTER_PIPELINE}, {@code pipefail}. The
     * former ignores {@code ! grep x} and a failure on the left of {@code &&}, so each such top-level line is followed by a
     * command that repeats its exit status.
     */
    public static String createScript(String command) throws GitException {
        StringBuilder script =
                new StringBuilder(FILTER_PIPELINE.matcher(command).find() ? "set -e; " : "set -e -o pipefail; ");
        Iterator<String> lines = command.lines().iterator();
        while (lines.hasNext()) {
            String line = lines.next();
            script.append(line).append('\n');
            if (lines.hasNext() && isIgnoredByErrexit(line) && endsAtTopLevel(script.toString())) {
                script.append("(exit $?); ");
            }
        }
        return script.toString();
    }

    private static boolean isIgnoredByErrexit(String line) {
        return line.contains("&&")
                ? !line.strip().startsWith("! ") && !CONDITIONAL.matcher(line).find()
                : line.strip().startsWith("! ");
    }

    /** An operator can follow a valid script only in a here-document or after a line continuation. */
    private static boolean endsAtTopLevel(String script) throws GitException {
        return hasValidSyntax(script) && !hasValidSyntax(script + "&& :");
    }

    private static boolean hasValidSyntax(String script) throws GitException {
        return GitProcess.runProcess(
                                new ProcessBuilder("bash", "--posix", "-n"),
                                "script check",
                                script,
                                PARSE_TIMEOUT,
                                null)
                        .exitStatus()
                == 0;
    }
}
