package io.mergeq.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * How the leader writes landed commits and pushes them.
 *
 * @param committer the committer of landed commits, as {@code NAME <ADDRESS>}
 * @param signingKey an unencrypted SSH private key that signs landed commits
 * @param minPushInterval the minimum time between two landings, for a remote that limits pushes
 * @param fenceRef the ref on the remote that decides whether an intent has landed
 */
public record LandingConfig(
        MergeMethod mergeMethod,
        String committer,
        Optional<Path> signingKey,
        Optional<Duration> minPushInterval,
        String fenceRef) {
    public static final LandingConfig DEFAULT = new LandingConfig(
            MergeMethod.SQUASH, "mergeq <mergeq@localhost>", Optional.empty(), Optional.empty(), "refs/mergeq/fence");

    /** The fence on a code host, which can protect only branches. */
    public static final String FENCE_BRANCH = "mergeq/fence";

    public static final String FENCE_BRANCH_REF = "refs/heads/" + FENCE_BRANCH;

    /** The possible values of {@link #fenceRef}. */
    public static final List<String> FENCE_REFS = List.of(DEFAULT.fenceRef, FENCE_BRANCH_REF);

    /** The shape of a landed commit. Its tree is the same for both. */
    public enum MergeMethod {
        /** The previous tip is the only parent. */
        SQUASH,
        /** The change's commit is the second parent. */
        MERGE;

        public static MergeMethod parse(String text) {
            return Values.parseChoice(text, values());
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public LandingConfig withMergeMethod(MergeMethod method) {
        return new LandingConfig(method, committer, signingKey, minPushInterval, fenceRef);
    }

    public LandingConfig withSigningKey(Path key) {
        return new LandingConfig(mergeMethod, committer, Optional.of(key), minPushInterval, fenceRef);
    }

    public static String parseCommitter(String text) {
        if (!text.matches("[^<>\\p{Cntrl}]+ <[^<>\\s\\p{Cntrl}]+>")) {
            throw new IllegalArgumentException("must have the form 'NAME <ADDRESS>', but was '" + text + "'");
        }
        return text;
    }

    private static String parseFenceRef(String text) {
        if (!FENCE_REFS.contains(text)) {
            throw new IllegalArgumentException("must be one of " + FENCE_REFS + ", but was '" + text + "'");
        }
        return text;
    }

    static LandingConfig read(YamlSection section) {
        return new LandingConfig(
                section.findValue("merge_method", MergeMethod::parse).orElse(DEFAULT.mergeMethod),
                section.findValue("committer", LandingConfig::parseCommitter).orElse(DEFAULT.committer),
                section.findValue("signing_key", unused -> section.requirePath("signing_key")),
                section.findValue("min_push_interval", Values::parseDuration),
                section.findValue("fence_ref", LandingConfig::parseFenceRef).orElse(DEFAULT.fenceRef));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("merge_method", mergeMethod)
                .putField("committer", committer)
                .putFieldIfPresent("signing_key", signingKey)
                .putFieldIfPresent("min_push_interval", minPushInterval)
                .putField("fence_ref", fenceRef);
    }
}
