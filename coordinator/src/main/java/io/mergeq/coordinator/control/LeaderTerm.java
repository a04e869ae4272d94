package io.mergeq.coordinator.control;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.mergeq.coordinator.ControlSettings;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.clock.QueueClock;
import io.mergeq.coordinator.lease.LeaseManager;
import io.mergeq.coordinator.planning.PlannerReplica;
import io.mergeq.coordinator.routing.CommandBatcher;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.legacy.CommandVersions;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.peer.RenewalResult;
import io.mergeq.protocol.storage.CommandBatchCodec;
import io.mergeq.protocol.storage.EncodedCommand;
import io.mergeq.replication.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The duties of the leader in one term: it proposes entries, runs planning rounds and manages leases. */
final class LeaderTerm {
    // A request waits behind one part of a planning round, whose commands take the state thread about 0.1 ms each.
    // Each part also takes a commit, so a large round has larger parts. See journal/cluster-tail.md.
    static final int MIN_ROUND_PART_SIZE = 64;
    private static final int MAX_ROUND_PART_SIZE = 256;
    private static final int LARGE_ROUND_PART_COUNT = 8;

    private final long term;
    private final EventLoop loop;
    private final ReplicatedLog<Proposal> log;
    private final QueueView queue;
    private final QueueClock clock;
    private final ControlSettings settings;
    private final CommandBatcher commands;
    private final PlannerReplica planner;
    private final LeaseManager leases;
    private final SubmissionAdmission admission;
    private final QueueTimer timer;
    private final RulesUpgrader rulesUpgrader;
    private Runnable planningStopper = () -> {};
    private boolean initializationProposed;
    private boolean epochProposed;
    private boolean stopped;

    LeaderTerm(
            long term,
            EventLoop loop,
            ReplicatedLog<Proposal> log,
            QueueReplica replica,
            ControlSettings settings,
            Supplier<List<PeerService>> peers) {
        this.term = term;
        this.loop = loop;
        this.log = log;
        this.queue = replica.getStore().getView();
        this.clock = replica.getClock();
        this.settings = settings;
        this.commands = new CommandBatcher(loop, replica::getRulesVersion, this::proposeEntry);
        this.rulesUpgrader = new RulesUpgrader(loop, replica::getRulesVersion, peers, commands);
        this.planner = replica.getPlanner();
        this.admission =
                new SubmissionAdmission(loop, replica.getStore(), settings.pendingLimits(), commands::getLatestResult);
        this.timer = new QueueTimer(loop, replica, commands);
        this.leases = new LeaseManager(
                loop,
                clock,
                settings,
                queue.getLedger(),
                () -> log.confirmLeadership(term),
                session -> replica.getSuspicionTimers().getSuspectedDurationMs(session, term),
                replica::mayEndPreviousEpoch,
                commands);
    }

    /** Proposes nothing else until the rules version is writable, which a new cluster's is not. */
    void start() {
        if (stopped) {
            return;
        }
        if (isWritable()) {
            handleTick();
            planningStopper = planner.startPlanning(clock, this::executeRound);
        } else {
            loop.handleCompletion(
                    rulesUpgrader.readCommonVersion().thenComposeAsync(this::appendUpgrade, loop),
                    rejections -> start(),
                    error -> loop.scheduleTask(LeaseManager.TICK_MS, this::start));
        }
    }

    void stop() {
        stopped = true;
        planningStopper.run();
    }

    void observeEvent(QueueEvent event) {
        leases.observeEvent(event);
        admission.observeEvent(event);
    }

    CompletableFuture<List<Optional<Rejection>>> executeCommands(List<EncodedCommand> batch) {
        return admission.executeCommands(
                batch.stream().map(this::addLeaderState).toList(), commands::executeCommands);
    }

    CompletableFuture<RenewalResult> renewLeases(List<SessionId> sessions) {
        return log.confirmLeadership(term).thenComposeAsync(unused -> grantLeases(sessions), loop);
    }

    /** Moves a round from the planner's loop to the state thread in parts. Each waits until the previous one is applied. */
    private CompletableFuture<Void> executeRound(List<Command> round) {
        CompletableFuture<Void> applied = CompletableFuture.allOf();
        int partSize =
                Ints.constrainToRange(round.size() / LARGE_ROUND_PART_COUNT, MIN_ROUND_PART_SIZE, MAX_ROUND_PART_SIZE);
        for (List<Command> part : Lists.partition(round, partSize)) {
            List<EncodedCommand> encodedPart = EncodedCommand.encodeCommands(part);
            applied = applied.thenComposeAsync(
                    unused -> CompletableFuture.allOf(
                            encodedPart.stream().map(commands::executeCommand).toArray(CompletableFuture<?>[]::new)),
                    loop);
        }
        return applied;
    }

    /** Adds to a forwarded command what only the leader knows. */
    private EncodedCommand addLeaderState(EncodedCommand command) {
        return command.getCommand() instanceof Command.CloseSession close && close.silentSinceMs() == null
                ? new EncodedCommand(leases.createCloseCommand(close.session()))
                : command;
    }

    private CompletableFuture<RenewalResult> grantLeases(List<SessionId> sessions) {
        if (stopped) {
            throw new ServiceUnavailableException(
                    ServiceUnavailableException.Reason.UNAVAILABLE, "term " + term + " has ended");
        }
        requireWritableVersion(queue.getRulesVersion());
        return isEpochDue() ? refuseBeforeEpoch() : leases.grantLeases(sessions);
    }

    private CompletableFuture<List<Optional<Rejection>>> proposeEntry(List<EncodedCommand> batch) {
        return isEpochDue() ? refuseBeforeEpoch() : appendEntry(batch);
    }

    /** Returns whether entries may have been lost. Until the new epoch commits, the ledger does not describe the workers. */
    private boolean isEpochDue() {
        long epoch = log.getEpoch();
        return epoch != 0 && epoch != queue.getCluster().getEpoch();
    }

    private static <T> CompletableFuture<T> refuseBeforeEpoch() {
        return CompletableFuture.failedFuture(new ServiceUnavailableException(
                ServiceUnavailableException.Reason.UNAVAILABLE, "the leader is completing a recovery"));
    }

    private boolean isWritable() {
        return queue.getRulesVersion() >= RulesVersion.MIN_WRITABLE;
    }

    private static void requireWritableVersion(int rulesVersion) {
        CommandBatcher.findUpgradeError(rulesVersion).ifPresent(error -> {
            throw error;
        });
    }

    /** Other commands are accepted once this entry is applied, so it also initializes a new cluster. */
    private CompletableFuture<List<Optional<Rejection>>> appendUpgrade(int rulesVersion) {
        requireWritableVersion(rulesVersion);
        List<Command> upgrade = new ArrayList<>(
                isEpochDue()
                        ? createEpochCommands(rulesVersion)
                        : List.of(new Command.RaiseRulesVersion(rulesVersion)));
        upgrade.addAll(listDueInitializations(rulesVersion));
        return appendEntry(EncodedCommand.encodeCommands(upgrade));
    }

    /** A new cluster starts at an earlier rules version if one of its coordinators is late, so the group size can become due later. */
    private List<Command> listDueInitializations(int rulesVersion) {
        List<Command> initializations = new ArrayList<>();
        if (!queue.getCluster().isInitialized()) {
            initializations.add(new Command.InitializeQueue(settings.initialBudget()));
        }
        if (rulesVersion >= RulesVersion.V5 && settings.initialMaxGroupSize() > 1 && !queue.hasStoredSettings()) {
            initializations.add(new Command.InitializeGroupSize(settings.initialMaxGroupSize()));
        }
        return initializations;
    }

    private void proposeInitializations() {
        List<Command> initializations = listDueInitializations(queue.getRulesVersion());
        if (!initializationProposed && !initializations.isEmpty()) {
            initializationProposed = true;
            loop.handleCompletion(
                    commands.executeCommands(EncodedCommand.encodeCommands(initializations)),
                    // A rejected command would be rejected again.
                    rejections -> initializationProposed = rejections.stream().anyMatch(Optional::isPresent),
                    error -> initializationProposed = false);
        }
    }

    private void proposeEpoch() {
        if (!epochProposed) {
            epochProposed = true;
            loop.handleCompletion(
                    appendEntry(EncodedCommand.encodeCommands(createEpochCommands(queue.getRulesVersion()))),
                    rejections -> epochProposed = false,
                    error -> epochProposed = false);
        }
    }

    /** Raises the version to {@code rulesVersion} only after the pause, because new rules evaluate every change and can land it. */
    private List<Command> createEpochCommands(int rulesVersion) {
        Optional<Long> lossTimeMs = log.findLossTimeMs(queue.getCluster().getEpoch());
        ClusterView cluster = queue.getCluster();
        List<Command> pauses = lossTimeMs.isPresent() ? EpochCommands.createRecoveryPauses(cluster) : List.of();
        List<Command> epochCommands = new ArrayList<>(EpochCommands.createCommands(
                log.getEpoch(), lossTimeMs.orElse(null), pauses, cluster, settings.leaseMs()));
        if (rulesVersion > queue.getRulesVersion()) {
            epochCommands.add(new Command.RaiseRulesVersion(rulesVersion));
        }
        Control confirmation = new Control.RequireConfirmation(Control.RequireConfirmation.RECOVERY_ACTOR);
        boolean isShadow = !settings.usesFence() && queue.getMainline().getMode() == QueueMode.GIT;
        if (lossTimeMs.isPresent() && !isShadow && CommandVersions.findRejection(confirmation, rulesVersion) == null) {
            epochCommands.addAll(EpochCommands.addressQueues(
                    cluster, other -> !other.getSettings().isPattern(), confirmation));
        }
        return epochCommands;
    }

    private CompletableFuture<List<Optional<Rejection>>> appendEntry(List<EncodedCommand> batch) {
        Proposal proposal = new Proposal(new CompletableFuture<>());
        byte[] entry = CommandBatchCodec.encodeEntry(clock.getNowMs(), batch, /* suspicionBlocksRenewal= */ true);
        return log.propose(term, entry, proposal).thenCompose(index -> proposal.results());
    }

    private void handleTick() {
        if (stopped) {
            return;
        }
        if (isEpochDue()) {
            proposeEpoch();
        }
        rulesUpgrader.pollPeers();
        proposeInitializations();
        leases.handleTick();
        timer.handleTick();
        loop.scheduleTask(LeaseManager.TICK_MS, this::handleTick);
    }
}
