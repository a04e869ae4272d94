package io.mergeq.core.command;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailedCheck;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.SessionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leader proposes about the causes of failed builds. */
public sealed interface AttributionCommand extends Command.FailureCommand {
    <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X;

    @Override
    default <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
        visitor.visit(this);
    }

    /**
     * Charges a slot of {@code session} for a build of the mainline alone. {@link Command.PreemptBuild} stops it.
     *
     * @param job see {@link AttributionCheck#job}. If null, {@code session} runs the first of the jobs
     */
    record FundCheck(
            AttributionCheck.Purpose purpose,
            List<String> targets,
            ChangeId trigger,
            SessionId session,
            @Nullable String job)
            implements AttributionCommand {
        public FundCheck(AttributionCheck.Purpose purpose, List<String> targets, ChangeId trigger, SessionId session) {
            this(purpose, targets, trigger, session, null);
        }

        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Charges a slot of {@code session} for a build that repeats the deferred failure of {@code change}, unless one runs.
     *
     * @param job the required job that {@code session} runs. The other jobs start once it has passed
     * @param prerequisites if not empty, the build belongs to a trial of possible prerequisites, and includes only these dependencies
     * @param isHedge whether it joins the running confirmation of a change without dependencies. It then has no {@code prerequisites}
     */
    record FundConfirmation(
            ChangeId change, SessionId session, @Nullable String job, List<ChangeId> prerequisites, boolean isHedge)
            implements AttributionCommand {
        public FundConfirmation(
                ChangeId change, SessionId session, @Nullable String job, List<ChangeId> prerequisites) {
            this(change, session, job, prerequisites, false);
        }

        public FundConfirmation(ChangeId change, SessionId session, @Nullable String job) {
            this(change, session, job, List.of());
        }

        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Applies {@code decision} to the deferred failure of {@code change}, unless what it names is missing or outdated. */
    record DecideFailure(ChangeId change, FailureDecision decision) implements AttributionCommand {

        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Keeps exactly these passed {@code checks} as evidence for {@code change}, also once newer checks have displaced them. */
    record RetainChecks(ChangeId change, List<BuildId> checks) implements AttributionCommand {
        public static final int MAX_CHECK_COUNT = 64;

        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Up to rules version 4, has the state machine decide the deferred failure of {@code change}. It has no effect later. */
    record ReviewFailure(ChangeId change) implements AttributionCommand {
        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Makes those of {@code builds} that failed, were lost or still run count for nothing. The others are ignored. */
    record DiscardBuilds(ChangeId change, List<BuildId> builds) implements AttributionCommand {
        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Gives a connected worker only checks that test it. The fields are those of its {@link Fault}. */
    record QuarantineWorker(
            String workerName,
            BuildId build,
            List<String> targets,
            ChangeId trigger,
            @Nullable String job) implements AttributionCommand {
        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Ends a quarantine. It has no effect on another worker. */
    record ReinstateWorker(String workerKey) implements AttributionCommand {
        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Begins or replaces the outage, or with null ends it. */
    record SetOutage(@Nullable Outage outage) implements AttributionCommand {
        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Adds a {@link FailedCheck} to the fault of the mainline. With {@code isBreakage}, changes on its targets may be held. */
    record DeclareMainlineFault(BuildId check, boolean isBreakage) implements AttributionCommand {
        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Holds a change that has no pass and affects a broken target, until that target is verified. Under rules version 4 it also
     * stands for {@link FailureDecision.HoldForSlowdown}.
     */
    record HoldForMainline(ChangeId change) implements AttributionCommand {
        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Releases a held change whose stack parent is not held, although its hold reason still applies. A rewrite conflict fails it. */
    record RetryHeldChange(ChangeId change) implements AttributionCommand {
        /** The time in which an operator can undo a force-push. The command is rejected until a rewrite conflict is that old. */
        public static final long REWRITE_CONFLICT_DELAY_MS = 24 * 3_600_000;

        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Lets a change land ahead of the earlier conflicting changes that a fault of the mainline has displaced. If {@code isAllowed} is
     * false, the change is built again, because its pass does not show that the fault spares it.
     */
    record DecideOvertaking(ChangeId change, boolean isAllowed) implements AttributionCommand {

        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Makes each change that a fault of the mainline has displaced return only ahead of the first later change on the fault's targets.
     * The changes on other targets that it no longer passes keep their builds.
     */
    record ShortenReturns() implements AttributionCommand {

        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Clears the targets of the fault and of the direct pushes that the passed {@code check} includes, and releases the changes held for them. */
    record VerifyMainline(BuildId check) implements AttributionCommand {
        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }
}
