package io.mergeq.core.command;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiChecks;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.state.QueueView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leader reports about the git remote. Each names the state that it expects, so a late one is rejected. */
public sealed interface MainlineCommand extends Command.RepositoryCommand {
    <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X;

    @Override
    default <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
        visitor.visit(this);
    }

    /**
     * Records a new tip. After the first one, changes land only through intents.
     *
     * @param expectedSequence {@link QueueView#getNextSequence} when the changes that {@code update} covers were read
     * @param landsWithoutBuild whether the verdicts of the update's landed changes name no build. Earlier releases named any
     *     passed build, although it may have tested another tree, and their commands keep that effect
     */
    record UpdateMainline(MainlineUpdate update, long expectedSequence, boolean landsWithoutBuild)
            implements MainlineCommand {
        /** Creates the command of an earlier release. */
        public UpdateMainline(MainlineUpdate update, long expectedSequence) {
            this(update, expectedSequence, false);
        }

        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Opens an intent. Its members accept no other verdict until it completes or is abandoned. */
    record BeginLanding(LandingIntent intent) implements MainlineCommand {

        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Lands the members of an intent whose push took effect. */
    record CompleteLanding(String intentId) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Closes an intent whose push can no longer take effect. Its members stay pending. */
    record AbandonLanding(String intentId, String reason) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Fails a change without dependencies that cannot be merged with or pushed onto {@code mainlineCommit}. */
    record RejectChange(ChangeId change, String mainlineCommit, FailureReason reason, String message)
            implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Builds a change again on all targets, because on {@code mainlineCommit} it affects some that it does not list. */
    record WidenTargets(ChangeId change, String mainlineCommit) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Builds a change again in its position, because its builds lack an edit of an input that it gains on {@code mainlineCommit}. */
    record InvalidateBuilds(ChangeId change, String mainlineCommit) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Voids the passes of the trees with a change that gains an input on {@code mainlineCommit}, because they may lack an edit of it. */
    record VoidPasses(ChangeId change, String mainlineCommit) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Replaces the payload of a change, some of whose commits the push of intent {@code intentId} has landed, by one with the remaining
     * diff. The change keeps its position, and every build with its former diff is discarded.
     */
    record RebaseChange(ChangeId change, String intentId, Payload payload) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Like {@link RebaseChange}, for a landing that the queue has found on the mainline, at or before {@code mainlineCommit}. */
    record RebaseAfterUpdate(ChangeId change, String mainlineCommit, Payload payload) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Takes a change out of the groups that could land it, for good, because something keeps it from landing and so would block the other
     * members. A build of its own then decides on it.
     *
     * @param reason an explanation for users. No rule reads it
     */
    record SeparateChange(ChangeId change, String reason) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Moves a change that the remote refuses to the end of the queue, so that its dependents can land without it. */
    record RequeueChange(ChangeId change, String mainlineCommit) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Records that {@code epoch} owns the remote's fence, and that the mainline was at {@code mainlineCommit} after its push.
     *
     * @param position the position that the fence names, or 0 before rules version 5
     */
    record RecordFence(long epoch, String mainlineCommit, long position) implements MainlineCommand {
        public RecordFence(long epoch, String mainlineCommit) {
            this(epoch, mainlineCommit, 0);
        }

        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Raises the mainline's position, so that the leader pushes a new fence even if nothing lands. */
    record RequestFence() implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Records that the remote has moved back from {@code mainlineCommit}, or with null that it has returned. */
    record SetRollback(String mainlineCommit, @Nullable MainlineRollback rollback) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Holds the pending or unverified {@code changes}, whose commits are lost, and releases the others that were held for that reason. */
    record SetMissingCommits(List<ChangeId> changes) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Records the jobs that {@code mainlineCommit} requires. A change whose jobs differ from before is built again. */
    record RequireJobs(String mainlineCommit, List<RequiredJob> jobs) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Records the configured checks, with which later leaders compare their own. They must supersede the recorded ones. */
    record RecordCiChecks(CiChecks checks) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Records why the remote cannot be used, or with null that it can. */
    record SetRemoteError(@Nullable String message) implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Builds a broken mainline again, in case the cause was outside the repository. It has no effect from rules version 3 on. */
    record RecheckMainline() implements MainlineCommand {
        @Override
        public <X extends Exception> void accept(MainlineCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }
}
