package io.mergeq.planner.progress;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.SlotDemand;
import io.mergeq.planner.progress.ProgressTimer.OverdueChange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes every change end, whatever the planner inside it does. Once the front of the queue is {@linkplain ProgressTimer
 * overdue}, the guard releases its root, and keeps one build of that root alone running, ahead of all other builds. It
 * drops the commands that would hold either change or preempt that build. The root then lands, or fails by the limit on
 * consecutive failures, which no policy controls.
 *
 * <p>The guard ends one change per timeout, so each activation shows a defect of the policy.
 */
public final class ProgressGuard implements Planner {
    /** A policy repeats a dropped command, and would otherwise do so without a pause. */
    private static final long DROPPED_ROUND_DELAY_MS = 1_000;

    private final QueueView queue;
    private final PlannerListener listener;
    private final PlannerFailures failures = new PlannerFailures();
    private final ProgressTimer timer;
    private final Planner delegate;

    /** The overdue changes for which the guard has acted. */
    private final Set<ChangeId> servedIds = new HashSet<>();

    private SlotAllowance allowance;
    private long lastRoundAtMs;
    private long nextRoundAtMs = Long.MAX_VALUE;
    private boolean lacksSlot;

    /** {@code delegateFactory} receives the listener for the failures of each {@link RebuildingPlanner} that it creates. */
    public ProgressGuard(
            QueueView queue, PlannerListener listener, Function<Consumer<Throwable>, Planner> delegateFactory) {
        this.queue = queue;
        this.listener = listener;
        this.timer = new ProgressTimer(queue);
        this.allowance = SlotAllowance.createExclusive(queue);
        this.delegate = delegateFactory.apply(this::recordFailure);
    }

    @Override
    public void observeTransition(Transition transition) {
        delegate.observeTransition(transition);
        timer.observeTransition(transition);
    }

    @Override
    public boolean prepareRound(long nowMs) {
        return delegate.prepareRound(nowMs);
    }

    @Override
    public List<Command> planRound(long nowMs) {
        lastRoundAtMs = nowMs;
        List<Command> proposals = delegate.planRound(nowMs);
        boolean isIdle = queue.getLedger().getChargedBuilds().isEmpty()
                && allowance.getFreeSlotCount() > 0
                && proposals.stream().noneMatch(ProgressGuard::isBuild);
        String failure = failures.findProblem(nowMs);
        List<OverdueChange> overdueChanges = timer.listOverdueChanges(nowMs, failure != null, isIdle);
        servedIds.removeIf(id -> queue.findUndecidedChange(id) == null);
        lacksSlot = false;
        List<Command> commands = proposals;
        for (OverdueChange overdue : overdueChanges) {
            commands = serveChange(overdue, commands);
        }
        long policyRoundAtMs = commands.isEmpty() && !proposals.isEmpty()
                ? nowMs + DROPPED_ROUND_DELAY_MS
                : delegate.getNextRoundAtMs();
        nextRoundAtMs = Math.min(
                Math.min(policyRoundAtMs, timer.getNextReviewAtMs()),
                failure == null ? Long.MAX_VALUE : failures.getRecoveryAtMs());
        listener.setProblem(queue.getName(), failure != null ? failure : findProblem(overdueChanges));
        return commands;
    }

    @Override
    public long getNextRoundAtMs() {
        return nextRoundAtMs;
    }

    @Override
    public void setAllowance(SlotAllowance allowance) {
        this.allowance = allowance;
        delegate.setAllowance(allowance);
    }

    @Override
    public SlotDemand getDemand() {
        return lacksSlot ? delegate.getDemand().withRoundAt(1) : delegate.getDemand();
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return delegate.getLandProbability(change);
    }

    private void recordFailure(Throwable cause) {
        failures.recordFailure(cause, Math.max(lastRoundAtMs, queue.getTimeMs()));
        listener.observeFailure(queue.getName(), cause);
    }

    /** Returns {@code proposals} without what would delay {@code overdue}, after the command that its root lacks. */
    private List<Command> serveChange(OverdueChange overdue, List<Command> proposals) {
        PendingChange root = overdue.root();
        boolean needsBuild = root.getHoldReason() == null
                && !root.isFailureDeferred()
                && findOwnBuild(root).isEmpty();
        lacksSlot |= needsBuild;
        Command step = root.getHoldReason() != null
                ? new Command.ReleaseChanges(List.of(root.getId()))
                : needsBuild && hasSlotFor(root)
                        ? new Command.FundBuild(root.getId(), BuildKind.SPECULATIVE, List.of())
                        : null;
        JobLedger jobs = queue.getLedger().getJobs();
        List<RequiredJob> awaitedJobs = needsBuild && step == null && allowance.getFreeSlotCount() > 0
                ? jobs.selectJobs(root.getSpec().targets()).stream()
                        .filter(job -> !jobs.hasFreeSlot(job))
                        .toList()
                : List.of();
        List<Command> permitted = proposals.stream()
                .flatMap(command -> Stream.ofNullable(removeDelay(command, overdue)))
                .filter(command -> !takesJobSlot(command, awaitedJobs))
                .toList();
        if ((!permitted.equals(proposals) || (step != null && !proposals.contains(step)))
                && servedIds.add(overdue.change().getId())) {
            listener.observeActivation(queue.getName(), describeStall(overdue));
        }
        List<Command> commands = new ArrayList<>();
        if (step != null) {
            commands.add(step);
        }
        permitted.stream().filter(command -> !command.equals(step)).forEachOrdered(commands::add);
        return commands;
    }

    /** A build whose job waits takes the next slot of that job, without a round. */
    private boolean takesJobSlot(Command command, List<RequiredJob> awaitedJobs) {
        List<ChangeId> memberIds = command instanceof Command.FundBuild build
                ? List.of(build.head())
                : command instanceof Command.FundGroup group ? group.members() : List.of();
        return !awaitedJobs.isEmpty()
                && memberIds.stream()
                        .flatMap(id -> Stream.ofNullable(queue.findUndecidedChange(id)))
                        .flatMap(member -> queue
                                .getLedger()
                                .getJobs()
                                .selectJobs(member.getSpec().targets())
                                .stream())
                        .anyMatch(awaitedJobs::contains);
    }

    /** Returns {@code command} without a hold of either change of {@code overdue}, or null if nothing harmless remains. */
    private static @Nullable Command removeDelay(Command command, OverdueChange overdue) {
        if (command instanceof Command.HoldChanges hold) {
            List<ChangeId> ids = hold.changes().stream()
                    .filter(id -> !holdsEither(id, overdue))
                    .toList();
            return ids.isEmpty() ? null : new Command.HoldChanges(ids, hold.reason());
        }
        boolean isDelay = (command instanceof Command.HoldSuspect hold && holdsEither(hold.change(), overdue))
                || (command instanceof Command.PreemptBuild preemption
                        && findOwnBuild(overdue.root())
                                .filter(build -> build.getId().equals(preemption.build()))
                                .isPresent());
        return isDelay ? null : command;
    }

    /** The hold of a change also holds its stack descendants. */
    private static boolean holdsEither(ChangeId id, OverdueChange overdue) {
        return Stream.concat(
                        Stream.of(overdue.change(), overdue.root()), overdue.change().getPendingAncestors().stream())
                .anyMatch(change -> change.getId().equals(id));
    }

    /** Returns the oldest running build that can land or fail {@code root}. */
    private static Optional<Build> findOwnBuild(PendingChange root) {
        return root.getRunningBuilds().stream()
                .filter(build -> build.getKind() != BuildKind.PROBE)
                .findFirst();
    }

    private static boolean isBuild(Command command) {
        return command instanceof Command.FundBuild || command instanceof Command.FundGroup;
    }

    private boolean hasSlotFor(PendingChange root) {
        JobLedger ledger = queue.getLedger().getJobs();
        List<RequiredJob> jobs = ledger.selectJobs(root.getSpec().targets());
        return allowance.getFreeSlotCount() > 0
                && (jobs.isEmpty() || JobLedger.admitsBuild(jobs, ledger::hasFreeSlot, ledger::isBlocked));
    }

    /** An overdue change whose builds the policy already runs is only slow. */
    private @Nullable String findProblem(List<OverdueChange> overdueChanges) {
        return overdueChanges.stream()
                .filter(overdue -> servedIds.contains(overdue.change().getId())
                        || (overdue.root().isFailureDeferred()
                                && overdue.root().getRunningBuilds().isEmpty()
                                && queue.getAttribution().getRunningChecks().isEmpty()))
                .map(ProgressGuard::describeStall)
                .findFirst()
                .orElse(null);
    }

    private static String describeStall(OverdueChange overdue) {
        PendingChange root = overdue.root();
        String subject = Objects.equals(root, overdue.change()) ? "it" : "its dependency " + root;
        return "change %s is overdue, because %s"
                .formatted(
                        overdue.change(),
                        root.isFailureDeferred()
                                ? "no build has confirmed or refuted the failure of " + root
                                : "the planner has not built " + subject
                                        + " to the end; that now precedes all other builds");
    }
}
