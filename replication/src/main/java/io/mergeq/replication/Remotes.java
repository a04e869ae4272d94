package io.mergeq.replication;

import java.util.Set;

/**
 * The servers outside the cluster that only a leader needs. A leader gives way to a voter that reaches strictly more of them. Every
 * node must use the same ids. The methods run on the log's own threads, and may block.
 */
public interface Remotes {
    Remotes NONE = new Remotes() {
        @Override
        public Set<String> listIds() {
            return Set.of();
        }

        @Override
        public Set<String> listSuspectedIds() {
            return Set.of();
        }

        @Override
        public boolean probeRemote(String id) {
            return false;
        }
    };

    Set<String> listIds();

    /** Returns the remotes whose use by this leader currently fails, for any reason. While there is none, no node probes any. */
    Set<String> listSuspectedIds();

    /** Returns whether the remote answers this node. An interrupt ends the call. */
    boolean probeRemote(String id);
}
