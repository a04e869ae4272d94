package io.mergeq.core.queue;

import io.mergeq.core.ledger.BuildId;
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
     */
    record Failed(
            FailureReason reason,
            String message,
            @Nullable BuildId build,
            @Nullable String target,
            @Nullable ChangeId conflictsWith)
            implements Verdict {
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
