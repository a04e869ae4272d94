package io.mergeq.coordinator.control;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.ledger.WorkerSession;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first entry after a recovery or restore. Lost entries may have funded builds that still run, so the entry ends every
 * session, and the queue skips those builds' ids and funds nothing until their leases have ended.
 */
public final class EpochCommands {
    private EpochCommands() {}

    /** Returns the longest lease that a worker of the previous epoch is assumed to hold. */
    public static long computeLeaseMs(SlotLedger ledger, long configuredLeaseMs) {
        return ledger.getSessions().stream().mapToLong(WorkerSession::leaseMs).reduce(configuredLeaseMs, Math::max);
    }

    /**
     * Blocks funding first, because the state machine funds checks itself. Cancels the builds before it closes their sessions,
     * because a lost build can count against its change. {@code pause} precedes both, because a finished build can land a change.
     */
    public static List<Command> createCommands(
            long epoch,
            @Nullable Long committedUntilMs,
            Control.@Nullable PauseLanding pause,
            SlotLedger ledger,
            long configuredLeaseMs) {
        List<Command> commands = new ArrayList<>();
        commands.add(new Command.StartEpoch(epoch, computeLeaseMs(ledger, configuredLeaseMs), committedUntilMs));
        if (pause != null) {
            commands.add(pause);
        }
        List<Build> slotHolders = new ArrayList<>(ledger.getJobRuns());
        for (Build build : ledger.getChargedBuilds()) {
            if (build.hasJobs()) {
                commands.add(new Command.PreemptBuild(build.getId()));
            } else {
                slotHolders.add(build);
            }
        }
        for (Build build : slotHolders) {
            commands.add(new Command.PreemptBuild(build.getId()));
            commands.add(new Command.FinishBuild(
                    build.getId(), build.getSpec().session(), BuildReport.of(BuildResult.CANCELLED)));
        }
        ledger.getSessions().stream()
                .filter(session -> !session.id().equals(SessionId.PREVIOUS_EPOCH))
                .forEach(session -> commands.add(new Command.CloseSession(session.id())));
        return commands;
    }
}
