package io.mergeq.git.targets;

import io.mergeq.config.ConfigException;
import java.io.IOException;

/** Provides the target graph of a commit. Implementations are thread-safe. */
interface GraphSource {
    /** Returns the graph of {@code commit}, which is in the mirror. An invalid graph throws a {@link ConfigException}. */
    TargetGraph loadGraph(String commit) throws IOException, ConfigException;

    /** Returns the name of this source in messages. */
    String getName();
}
