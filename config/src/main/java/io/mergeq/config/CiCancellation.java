package io.mergeq.config;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** How the leader stops a run on the team's CI. It may hold credentials, and is never replicated. */
public sealed interface CiCancellation {
    /**
     * Buildbot's REST API.
     *
     * @param url the master's {@code buildbotURL}, without a trailing slash
     * @param login empty if anonymous users may stop builds
     */
    record Buildbot(URI url, Optional<Login> login) implements CiCancellation {
        private static Buildbot read(YamlSection section) {
            return new Buildbot(
                    section.requireValue("url", CodeHostConfig::parseBaseUrl),
                    section.findValue("login", Login::parse));
        }

        private YamlDocument toYaml() {
            return new YamlDocument()
                    .putField("url", url)
                    .putFieldIfPresent(
                            "login",
                            login.map(present ->
                                    present.user() + ":" + present.password().value()));
        }
    }

    /** An account of Buildbot's own password authentication. */
    record Login(String user, Token password) {
        public static Login parse(String text) {
            if (!text.matches("[^:\\p{Cntrl}]+:\\P{Cntrl}+")) {
                throw new IllegalArgumentException("must have the form USER:PASSWORD");
            }
            String[] parts = text.split(":", 2);
            return new Login(parts[0], new Token(parts[1]));
        }
    }

    /** A request for one run. Only the results of its checks confirm that the run has ended. */
    record HttpRequest(HttpTemplate template) implements CiCancellation {
        /** The placeholder for the last number in the path of a check's link, by which most CI systems identify a build. */
        public static final String NUMBER = "number";

        private static final List<String> PLACEHOLDERS = List.of("branch", "commit", "run", NUMBER);

        public HttpRequest {
            List<String> names = template.listPlaceholders();
            if (names.isEmpty() || !PLACEHOLDERS.containsAll(names)) {
                throw new IllegalArgumentException("url and body must identify the run with placeholders from "
                        + PLACEHOLDERS + ", as in ${branch}, but have " + names);
            }
        }

        public static HttpRequest load(Path file) {
            return YamlSection.readFile(file, "mergeq-cancel/1", HttpRequest::read);
        }

        private static HttpRequest read(YamlSection section) {
            return new HttpRequest(HttpTemplate.read(section));
        }
    }

    static Optional<CiCancellation> readFields(YamlSection section) {
        Optional<CiCancellation> buildbot = section.findSection("buildbot", Buildbot::read);
        Optional<CiCancellation> request = section.findSection("cancel_request", HttpRequest::read);
        if (buildbot.isPresent() && request.isPresent()) {
            throw section.createFieldError("cancel_request", "must not be set together with buildbot");
        }
        return buildbot.or(() -> request);
    }

    static void writeFields(CiCancellation cancellation, YamlDocument document) {
        if (cancellation instanceof Buildbot buildbot) {
            document.putField("buildbot", buildbot.toYaml());
        } else {
            document.putField(
                    "cancel_request", ((HttpRequest) cancellation).template().toYaml());
        }
    }
}
