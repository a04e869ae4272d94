package io.mergeq.coordinator.logs;

import io.mergeq.core.model.BuildId;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a compressed file of a build or run: its log, or its test reports. */
record BuildFile(BuildId build, boolean holdsTests) {
    private static final Pattern FILE_NAME = Pattern.compile("b(\\d{1,18})\\.(log|tests)\\.gz");

    static BuildFile forLog(BuildId build) {
        return new BuildFile(build, false);
    }

    static BuildFile forTests(BuildId build) {
        return new BuildFile(build, true);
    }

    static Optional<BuildFile> parseName(String name) {
        Matcher match = FILE_NAME.matcher(name);
        return match.matches()
                ? Optional.of(new BuildFile(
                        new BuildId(Long.parseLong(match.group(1))),
                        match.group(2).equals("tests")))
                : Optional.empty();
    }

    String formatName() {
        return build + (holdsTests ? ".tests.gz" : ".log.gz");
    }
}
