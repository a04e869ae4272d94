package io.mergeq.coordinator;

import java.util.Optional;

/** Decides whether the leader may write to the code host and launch CI jobs. It is thread-safe, and does not block. */
public interface WriteGate {
    /** For a cluster without a repository, which has no fence. */
    WriteGate OPEN = new WriteGate() {
        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public Optional<String> findProblem() {
            return Optional.empty();
        }
    };

    boolean isOpen();

    /** Returns why the gate is closed, once that has lasted longer than it does at an ordinary start. */
    Optional<String> findProblem();
}
