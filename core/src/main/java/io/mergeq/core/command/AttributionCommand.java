package io.mergeq.core.command;

import io.mergeq.core.RulesVersion;
import io.mergeq.core.attribution.AttributionCheck;
import io.mergeq.core.attribution.FailedCheck;
import io.mergeq.core.attribution.FailureConfirmation;
import io.mergeq.core.attribution.Fault;
import io.mergeq.core.attribution.Outage;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PrerequisiteTrial;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the leader proposes about failures that no change may have caused. Whatever it proposes, a change fails only
 * with the evidence that {@link FailureConfirmation} requires.
 */
public sealed interface AttributionCommand extends Command.FailureCommand {
    <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X;

    @Override
    default <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
        visitor.visit(this);
    }

    @Override
    default int getMinRulesVersion() {
        return RulesVersion.V3;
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
     * @param prerequisites if not empty, the build belongs to a {@link PrerequisiteTrial}, and includes only these dependencies
     */
    record FundConfirmation(
            ChangeId change, SessionId session, @Nullable String job, List<ChangeId> prerequisites)
            implements AttributionCommand {
        public FundConfirmation(ChangeId change, SessionId session, @Nullable String job) {
            this(change, session, job, List.of());
        }

        @Override
        public int getMinRulesVersion() {
            return prerequisites.isEmpty() ? RulesVersion.V3 : RulesVersion.V4;
        }

        @Override
        public <X extends Exception> void accept(AttributionCommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Fails {@code change} if its deferred failure is confirmed, and ends the deferral if the evidence for it is gone. */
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
     * Holds a change that has no pass and affects a broken target, until that target is verified. From rules version 4 on it also
     * holds a change for which {@link FailureConfirmation#mayBeSlowdown} is true, until it is retried.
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
        public int getMinRulesVersion() {
            return RulesVersion.V4;
        }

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
