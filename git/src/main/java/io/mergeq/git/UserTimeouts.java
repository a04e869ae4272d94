package io.mergeq.git;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Reads how long the user's own settings let a running git command wait for a silent remote. The arguments of its
 * transport process select the settings, so rewritten URLs, host aliases and the options of an SSH command all apply.
 */
final class UserTimeouts {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

    /** Debian's ssh reports this {@code ServerAliveInterval} if the user has set only {@code BatchMode}. */
    private static final long BATCH_MODE_INTERVAL_S = 300;

    private final ProcessBuilder gitCommand;

    UserTimeouts(ProcessBuilder gitCommand) {
        this.gitCommand = gitCommand;
    }

    /** Returns zero if the user has set no timeout for any of {@code processes}. */
    Duration readLongestTimeout(List<ProcessHandle> processes) throws GitException {
        long timeoutS = 0;
        for (ProcessHandle process : processes) {
            ProcessHandle.Info info = process.info();
            String program = info.command().orElse("");
            List<String> arguments = info.arguments().map(List::of).orElse(List.of());
            if (program.matches(".*/git-remote-https?") && !arguments.isEmpty()) {
                timeoutS = Math.max(timeoutS, readHttpTimeoutS(arguments.get(arguments.size() - 1)));
            } else if (program.endsWith("/ssh")) {
                timeoutS = Math.max(timeoutS, readSshTimeoutS(program, arguments));
            }
        }
        return Duration.ofSeconds(timeoutS);
    }

    private long readHttpTimeoutS(String url) throws GitException {
        String variable = gitCommand.environment().get("GIT_HTTP_LOW_SPEED_TIME");
        return parseNumber(
                variable != null
                        ? variable
                        : runQuery(List.of("git", "config", "--type=int", "--get-urlmatch", "http.lowSpeedTime", url)));
    }

    /** With {@code -G}, ssh prints its settings and does not connect. */
    private long readSshTimeoutS(String program, List<String> arguments) throws GitException {
        String settings = runQuery(
                Stream.concat(Stream.of(program, "-G"), arguments.stream()).toList());
        long intervalS = parseSshSetting(settings, "serveraliveinterval");
        boolean isDefault = intervalS == BATCH_MODE_INTERVAL_S && settings.contains("\nbatchmode yes\n");
        // The last unanswered message also gets a whole interval.
        long aliveTimeoutS = isDefault ? 0 : intervalS * (parseSshSetting(settings, "serveralivecountmax") + 1);
        return Math.max(aliveTimeoutS, parseSshSetting(settings, "connecttimeout"));
    }

    private String runQuery(List<String> command) throws GitException {
        ProcessBuilder query = new ProcessBuilder(command).directory(gitCommand.directory());
        query.environment().clear();
        query.environment().putAll(gitCommand.environment());
        return GitProcess.runProcess(query, "config", "", QUERY_TIMEOUT, Integer.MAX_VALUE, null)
                .output();
    }

    private static long parseSshSetting(String settings, String name) {
        return settings.lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToLong(line -> parseNumber(line.substring(name.length())))
                .findFirst()
                .orElse(0);
    }

    private static long parseNumber(String text) {
        return Objects.requireNonNullElse(Longs.tryParse(text.strip()), 0L);
    }
}
