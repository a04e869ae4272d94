package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The final state of a change, with its justification. */
public sealed interface Verdict {
    FinalState state();

    /**
     * The change is on the mainline.
     *
     * @param mainlineIndex the number of changes that landed before this one
     */
    record Landed(
            BuildId build, long mainlineIndex, @Nullable String commit) implements Verdict {
        /** Creates the verdict of a queue without a repository. */
        public Landed(BuildId build, long mainlineIndex) {
            this(build, mainlineIndex, null);
        }

        @Override
        public FinalState state() {
            return FinalState.LANDED;
        }
    }

    /**
     * The change was rejected.
     *
     * @param conflictsWith the landed change that, by the planner's inference, this one fails together with
     * @param conflictCandidates the changes that this one may fail together with, most likely first
     */
    record Failed(
            FailureReason reason,
            String message,
            @Nullable BuildId build,
            @Nullable String target,
            @Nullable ChangeId conflictsWith,
            List<ChangeId> conflictCandidates)
            implements Verdict {
        public static final int MAX_CONFLICT_CANDIDATES = 5;

        public Failed {
            conflictCandidates =
                    conflictCandidates.stream().limit(MAX_CONFLICT_CANDIDATES).toList();
        }

        public Failed(
                FailureReason reason,
                String message,
                @Nullable BuildId build,
                @Nullable String target,
                @Nullable ChangeId conflictsWith) {
            this(reason, message, build, target, conflictsWith, List.of());
        }

        public Failed withHint(String hint) {
            return new Failed(reason, message + " (" + hint + ")", build, target, conflictsWith, conflictCandidates);
        }

        @Override
        public FinalState state() {
            return FinalState.FAILED;
        }
    }

    /** The change was withdrawn by {@code actor}, or replaced by the newer change {@code supersededBy} of its branch. */
    record Cancelled(String actor, @Nullable ChangeId supersededBy) implements Verdict {
        public Cancelled(String actor) {
            this(actor, null);
        }

        @Override
        public FinalState state() {
            return FinalState.CANCELLED;
        }
    }
}
