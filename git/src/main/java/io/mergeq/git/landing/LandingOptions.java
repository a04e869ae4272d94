package io.mergeq.git.landing;

import io.mergeq.config.CiConfig;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.core.model.CiChecks;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.QueueRefs;
import java.util.List;
import java.util.Optional;

/**
 * How changes are pushed.
 *
 * @param fenceRef the full name of the fencing ref
 * @param ci the team's CI, whose checks a change must pass
 * @param ciRevision see {@link RepositoryConfig#ciRevision}
 */
public record LandingOptions(CommitOptions commits, String fenceRef, Optional<CiConfig> ci, long ciRevision) {
    public static final LandingOptions DEFAULT = fromConfig(RepositoryConfig.of(""));

    public LandingOptions(CommitOptions commits, String fenceRef) {
        this(commits, fenceRef, Optional.empty(), 0);
    }

    /** Returns these options of a default branch for the queue with {@code refs}. */
    public LandingOptions forQueue(QueueRefs refs) {
        return new LandingOptions(commits, refs.getFenceRef(fenceRef), ci, ciRevision);
    }

    public LandingOptions withCiRevision(long newRevision) {
        return new LandingOptions(commits, fenceRef, ci, newRevision);
    }

    public CiChecks getCiChecks() {
        return new CiChecks(ciRevision, ci.map(CiConfig::checks).orElse(List.of()));
    }

    public static LandingOptions fromConfig(RepositoryConfig repository) {
        LandingConfig config = repository.landing();
        return new LandingOptions(
                CommitOptions.fromConfig(config), config.fenceRef(), repository.ci(), repository.ciRevision());
    }
}
