package io.mergeq.config;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How the leader asks a CI system for jobs.
 *
 * @param maxJobCount bounds the jobs of each platform that are queued or running, as the budget does too
 * @param startTimeout how long a build waits for its job before it is cancelled and started again
 * @param platforms the labels of each kind of job that the launcher can ask for
 */
public record LauncherConfig(
        Request request,
        int maxJobCount,
        int maxLaunchesPerMinute,
        Duration startTimeout,
        List<List<String>> platforms) {
    /** The name of the optional file beside a coordinator's configuration. */
    public static final String FILE_NAME = "launcher.yaml";

    /** Stands for the job's ticket in the body of an {@link HttpPost}. */
    public static final String TICKET_PLACEHOLDER = "${ticket}";

    private static final String FORMAT = "mergeq-launcher/1";
    private static final int DEFAULT_MAX_LAUNCHES_PER_MINUTE = 600;
    private static final Duration DEFAULT_START_TIMEOUT = Duration.ofMinutes(5);

    /** The request for one job. */
    public sealed interface Request {}

    /** A shell command, whose exit status 0 means that the CI system has accepted the request. */
    public record ShellCommand(String command) implements Request {}

    /** An HTTP POST request. Its URL and headers may hold the CI system's credentials. */
    public record HttpPost(URI url, List<Map.Entry<String, String>> headers, String body, Optional<ClientTls> tls)
            implements Request {
        private static HttpPost read(YamlSection section) {
            return new HttpPost(
                    section.requireValue("url", HttpTemplate::parseUrl),
                    section.findList("headers", HttpTemplate::parseHeader),
                    section.requireValue("body", HttpPost::parseBody),
                    section.findSection("tls", ClientTls::read));
        }

        public HttpTemplate toTemplate() {
            return new HttpTemplate("POST", url.toString(), headers, body, tls);
        }

        private static String parseBody(String text) {
            if (!text.contains(TICKET_PLACEHOLDER)) {
                throw new IllegalArgumentException("must contain " + TICKET_PLACEHOLDER);
            }
            return text;
        }

        @Override
        public String toString() {
            return toTemplate().toString();
        }
    }

    public static LauncherConfig load(Path file) {
        return YamlSection.readFile(file, FORMAT, LauncherConfig::read);
    }

    /** Loads the launcher of the coordinator whose configuration is {@code coordinatorFile}, if it has one. */
    public static Optional<LauncherConfig> findForCoordinator(Path coordinatorFile) {
        return Optional.of(coordinatorFile.resolveSibling(FILE_NAME))
                .filter(Files::exists)
                .map(LauncherConfig::load);
    }

    private static LauncherConfig read(YamlSection section) {
        Optional<Request> command = section.findValue("command", text -> new ShellCommand(Values.parseCommand(text)));
        Optional<Request> post = section.findSection("http", HttpPost::read);
        if (command.isPresent() == post.isPresent()) {
            throw new IllegalArgumentException("exactly one of the fields command and http is required");
        }
        return new LauncherConfig(
                command.or(() -> post).orElseThrow(),
                section.findValue("max_jobs", Values::parsePositiveInt).orElse(Integer.MAX_VALUE),
                section.findValue("max_launches_per_minute", Values::parsePositiveInt)
                        .orElse(DEFAULT_MAX_LAUNCHES_PER_MINUTE),
                section.findValue("start_timeout", Values::parseDuration).orElse(DEFAULT_START_TIMEOUT),
                readPlatforms(section));
    }

    private static List<List<String>> readPlatforms(YamlSection section) {
        List<List<String>> platforms = section.findList("platforms", Labels::parseList);
        return platforms.isEmpty()
                ? List.of(Labels.DEFAULT)
                : platforms.stream().distinct().toList();
    }
}
