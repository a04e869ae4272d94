package io.mergeq.git;

import io.mergeq.config.LandingConfig;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The form of the commits that mergeq creates.
 *
 * @param mergesCommits whether a change's commit has the submitted commit as its second parent
 * @param committer a name and an address in angle brackets
 * @param signingKey the SSH key that signs each commit, or null
 */
public record CommitOptions(
        boolean mergesCommits, String committer, @Nullable Path signingKey) {
    public static final CommitOptions DEFAULT = fromConfig(LandingConfig.DEFAULT);

    public static CommitOptions fromConfig(LandingConfig config) {
        return new CommitOptions(
                config.mergeMethod() == LandingConfig.MergeMethod.MERGE,
                config.committer(),
                config.signingKey().orElse(null));
    }
}
