package io.mergeq.coordinator.simulation;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.QueueView;
import io.mergeq.protocol.storage.CommandBatchCodec;
import java.util.List;
import java.util.function.Consumer;

/** Passes what the log commits, workers run and clients receive to every invariant. */
final class Monitor {
    private static final int MEAN_ENTRIES_PER_RESTORE = 8;

    final Observations observed = new Observations();
    private final List<Invariant> invariants = Lists.newArrayList(
            new DurabilityInvariant(observed),
            new BudgetInvariant(observed),
            new QuorumInvariant(observed),
            new RefutationInvariant(observed),
            new DispatchInvariant(observed),
            new EventLogInvariant(observed));
    private final Environment environment;

    /** Applies each entry at its commit, and never restarts. */
    private final QueueStateMachine reference = new QueueStateMachine(new InMemoryChangeHistory(), RulesVersion.V1);

    private final InMemoryChangeHistory restoredHistory = new InMemoryChangeHistory();

    /** Applies the same entries, and restores its own snapshot far more often than a coordinator restarts. */
    private QueueStateMachine restored = new QueueStateMachine(restoredHistory, RulesVersion.V1);

    private final Hasher logHasher = Hashing.murmur3_128().newHasher();

    Monitor(Environment environment, List<QueueName> queues) {
        queues.forEach(queue -> invariants.add(new LandingInvariant(observed, queue)));
        this.environment = environment;
        environment.setAfterEvent(() -> checkInvariants(Invariant::checkState));
    }

    void addInvariant(Invariant invariant) {
        invariants.add(invariant);
    }

    void checkInvariants(Consumer<Invariant> check) {
        observed.nowMs = environment.getNowMs();
        observed.runningExecutions.removeIf(execution -> execution.endAtMs <= observed.nowMs);
        invariants.forEach(check);
    }

    void recordCommit(ByteString data) {
        logHasher.putBytes(data.toByteArray());
        var entry = CommandBatchCodec.decodeEntry(data.toByteArray());
        // The entry's hash is random, and leaves the seed's other draws as they are.
        if (Math.floorMod(
                        Hashing.murmur3_32_fixed().hashBytes(data.toByteArray()).asInt(), MEAN_ENTRIES_PER_RESTORE)
                == 0) {
            restored = QueueStateMachine.restoreSnapshot(restored.createSnapshot(), restoredHistory);
        }
        for (Command command : entry.commands()) {
            Transition transition = reference.applyCommand(entry.timeMs(), command);
            if (!restored.applyCommand(entry.timeMs(), command).equals(transition)) {
                throw new AssertionError("a restored replica diverges at " + command);
            }
            Streams.forEachPair(transition.queues().stream(), transition.events().stream(), this::recordEvent);
            checkInvariants(invariant -> invariant.checkTransition(transition));
        }
    }

    void recordStart(Execution execution) {
        environment.recordTrace("started " + execution);
        checkInvariants(invariant -> invariant.checkBuildStart(execution));
        observed.executions.put(execution.request.id(), execution);
        observed.runningExecutions.add(execution);
    }

    QueueView getCommittedView() {
        return reference.getView();
    }

    /** Returns null until {@code queue} has been added. */
    QueueView findCommittedView(QueueName queue) {
        return reference.getCluster().findQueue(queue);
    }

    /** Returns the hash of all committed entries. Call it once, at the end. */
    long computeLogHash() {
        return logHasher.hash().asLong();
    }

    private void recordEvent(QueueName queue, QueueEvent committed) {
        environment.recordTrace("committed " + committed);
        QueueEvent event = observed.toSlotEvent(committed);
        if (event == null) {
            return;
        }
        checkInvariants(invariant -> {
            if (invariant.coversQueue(queue)) {
                invariant.checkCommittedEvent(event);
            }
        });
        observed.recordEvent(queue, event);
        if (event instanceof QueueEvent.BuildFunded) {
            environment.reachStep(DispatchStep.FUNDING_COMMITTED);
        } else if (event instanceof QueueEvent.BuildFinished) {
            environment.reachStep(DispatchStep.REPORT_COMMITTED);
        }
    }
}
