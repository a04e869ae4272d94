package io.mergeq.git;

import io.mergeq.config.LandingConfig;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The form of the commits that mergeq creates.
 *
 * @param mergesCommits whether a change's commit has the submitted commit as its second parent
 * @param committer a name and an address in angle brackets
 * @param signingKey the SSH key that signs each commit, or null
 * @param groups the group from which each change lands, if any. Its commit names that build
 */
public record CommitOptions(
        boolean mergesCommits, String committer, @Nullable Path signingKey, Map<ChangeId, BuildId> groups) {
    public static final CommitOptions DEFAULT = fromConfig(LandingConfig.DEFAULT);

    public CommitOptions(boolean mergesCommits, String committer, @Nullable Path signingKey) {
        this(mergesCommits, committer, signingKey, Map.of());
    }

    public CommitOptions withGroups(Map<ChangeId, BuildId> newGroups) {
        return new CommitOptions(mergesCommits, committer, signingKey, Map.copyOf(newGroups));
    }

    public static CommitOptions fromConfig(LandingConfig config) {
        return new CommitOptions(
                config.mergeMethod() == LandingConfig.MergeMethod.MERGE,
                config.committer(),
                config.signingKey().orElse(null));
    }
}
