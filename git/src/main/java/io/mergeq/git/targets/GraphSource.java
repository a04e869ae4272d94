package io.mergeq.git.targets;

import io.mergeq.config.ConfigException;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Provides the target graph of a commit. Implementations are thread-safe. */
interface GraphSource {
    /**
     * Returns the graph of {@code commit}, which is in the mirror, or nothing if {@code ticket} must wait for it. An invalid graph throws
     * a {@link ConfigException}.
     *
     * @param baseCommit the commit to which it is compared, and whose graph {@code ticket} has received; or null
     */
    Optional<TargetGraph> tryLoadGraph(String commit, @Nullable String baseCommit, AnalysisTicket ticket)
            throws IOException, ConfigException;

    /** Returns the name of this source in messages. */
    String getName();
}
