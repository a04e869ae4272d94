package io.mergeq.planner.adaptive;

import io.mergeq.core.command.Command;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.inference.ConflictEstimate;
import io.mergeq.planner.verdict.Failures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Proposes to fail each change whose failure the outcome model considers certain and a second build has repeated, and to
 * require further passes of each change that may have an intermittent defect.
 */
final class VerdictAdvisor {
    /** A build of a head with less untested risk reveals too little to wait for. */
    private static final double MIN_INFORMATIVE_RISK = 0.003;

    /** A build that an unsound dependency fails with a greater probability says nothing about its own head. */
    private static final double MAX_INFORMATIVE_EXPOSURE = 0.7;

    private final PlanningContext context;
    private final Set<Head> headsToCheck = new LinkedHashSet<>();

    /** The heads that arrived while the queue had no slot, so that their number of passes is provisional. */
    private final Set<Head> headsWithoutCapacity = new LinkedHashSet<>();

    VerdictAdvisor(PlanningContext context) {
        this.context = context;
    }

    /** Returns whether the evidence suffices to fail {@code head}, once a failed build's assumptions hold. */
    boolean isRejectable(Head head, long nowMs) {
        PlannerParameters parameters = context.parameters();
        double share = head.belief.findFailingTest() == null ? 1 : parameters.namedTestRejectionShare();
        return 1 - head.belief.getVerdictRisk()
                <= share
                        * (context.costs().isLate(head, nowMs)
                                ? parameters.maxLateFalseRejectionProbability()
                                : parameters.maxFalseRejectionProbability());
    }

    void scheduleCheck(Head head) {
        if (Math.max(head.attributedRisk, head.belief.getVerdictRisk()) > PassRequirement.MIN_INTERMITTENT_PROBABILITY
                || head.initialPassCount > 1
                || head.change.getRequiredPassCount() > 1) {
            headsToCheck.add(head);
        }
    }

    void addHead(Head head) {
        if (!PassRequirement.hasCapacity(context.queue())) {
            headsWithoutCapacity.add(head);
        }
    }

    void removeHead(Head head) {
        headsWithoutCapacity.remove(head);
        headsToCheck.remove(head);
    }

    List<Command> proposeCommands(long nowMs) {
        if (!headsWithoutCapacity.isEmpty() && PassRequirement.hasCapacity(context.queue())) {
            for (Head head : headsWithoutCapacity) {
                PassRequirement.initializePassCount(head, context.getAllowance());
                scheduleCheck(head);
            }
            headsWithoutCapacity.clear();
        }
        List<Command> commands = new ArrayList<>();
        // A head stays scheduled until it needs no command, because a command may be dropped.
        for (Iterator<Head> heads = headsToCheck.iterator(); heads.hasNext(); ) {
            Command command = findCommand(heads.next(), nowMs);
            if (command == null) {
                heads.remove();
            } else {
                commands.add(command);
            }
        }
        return commands;
    }

    private @Nullable Command findCommand(Head head, long nowMs) {
        if (context.queue().getMainline().isLanding(head.id)) {
            return null;
        }
        if (head.change.isFailureDeferred()) {
            return HoldRule.isHoldDue(head, context, nowMs) ? new Command.HoldSuspect(head.id) : null;
        }
        if (head.rejectable && Failures.isProposable(head.change)) {
            if (!head.urgent && context.costs().hasSlack(head, nowMs) && isInInformativeBuild(head)) {
                return null;
            }
            ConflictEstimate conflict = head.belief.estimateConflict();
            return new Command.FailChange(head.id, conflict.conflictsWith(), conflict.candidates());
        }
        if (HoldRule.isHoldDue(head, context, nowMs)) {
            return new Command.HoldSuspect(head.id);
        }
        int passCount = PassRequirement.computePassCount(head, context);
        return passCount == head.change.getRequiredPassCount() ? null : new Command.RequirePasses(head.id, passCount);
    }

    /** Returns whether the failure of {@code head} would refute a running build that still tests a dependent. */
    private boolean isInInformativeBuild(Head head) {
        return Arrays.stream(context.graph().listDependents(head))
                .filter(dependent -> dependent.defectRisk + dependent.conflictRisk > MIN_INFORMATIVE_RISK
                        && dependent.estimateExposure(head) < MAX_INFORMATIVE_EXPOSURE)
                .flatMap(dependent -> dependent.change.getRunningBuilds().stream())
                .anyMatch(build -> build.includesDependency(head.change));
    }
}
