package io.mergeq.api.mapping;

import io.mergeq.api.ChangePriority;
import io.mergeq.api.FaultStatus;
import io.mergeq.api.JobDetail;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.MainlineStatus.Breakage;
import io.mergeq.api.MainlineStatus.Health;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.MainlineRewrite;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.MainlineView;
import io.mergeq.core.state.QueueView;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the queue's state to parts of response bodies. */
public final class StatusMapper {
    private StatusMapper() {}

    /** Returns the constant of the API's {@code type} that has the name of {@code value}. */
    public static <E extends Enum<E>> E convertEnum(Enum<?> value, Class<E> type) {
        return Enum.valueOf(type, value.name());
    }

    public static <E extends Enum<E>> @Nullable E convertNullableEnum(@Nullable Enum<?> value, Class<E> type) {
        return value == null ? null : convertEnum(value, type);
    }

    /** Returns the quarantine of each worker by its name. Each queue has one for each job that the worker fails. */
    public static Map<String, FaultStatus> indexQuarantines(ClusterView cluster) {
        return indexQuarantines(cluster.getQueues().stream());
    }

    /** Like {@link #indexQuarantines(ClusterView)}, for the quarantines that {@code queues} have caused. */
    public static Map<String, FaultStatus> indexQuarantines(Stream<QueueView> queues) {
        return queues.flatMap(queue -> queue.getAttribution().getQuarantines().values().stream())
                .collect(Collectors.toMap(
                        Fault::workerName,
                        fault -> new FaultStatus(fault.sinceMs(), fault.build().toString(), fault.job()),
                        (first, second) -> new FaultStatus(
                                first.sinceMs(),
                                first.build(),
                                first.job() == null || second.job() == null
                                        ? null
                                        : first.job() + ", " + second.job())));
    }

    public static Priority toPriority(@Nullable ChangePriority priority) {
        return priority == ChangePriority.LOW ? Priority.LOW : Priority.NORMAL;
    }

    public static @Nullable FaultStatus fromOutage(@Nullable Outage outage) {
        return outage == null
                ? null
                : new FaultStatus(outage.sinceMs(), outage.build().toString(), null);
    }

    /** Returns the status of {@code mainline}, or null for a queue without a repository whose mainline is not broken. */
    public static @Nullable MainlineStatus fromMainline(MainlineView mainline) {
        if (mainline.getMode() == QueueMode.SIMULATED
                && mainline.getBreakage() == null
                && mainline.getRemoteError() == null) {
            return null;
        }
        MainlineBreakage breakage = mainline.getBreakage();
        MainlineRewrite rewrite = mainline.getLastRewrite();
        LandingIntent intent = mainline.getIntent();
        Health unbrokenHealth = mainline.isVerified() ? Health.HEALTHY : Health.UNVERIFIED;
        return new MainlineStatus(
                mainline.getCommit(),
                breakage == null ? unbrokenHealth : Health.BROKEN,
                mainline.getHeldChanges().size(),
                intent == null ? 0 : intent.members().size(),
                breakage == null
                        ? null
                        : new Breakage(
                                breakage.commit(),
                                breakage.build().toString(),
                                breakage.targets(),
                                !mainline.isVerified()),
                rewrite == null
                        ? null
                        : new MainlineStatus.Rewrite(rewrite.oldCommit(), rewrite.commit(), rewrite.detectedAtMs()),
                fromRollback(mainline.getRollbacks().openRollback()),
                mainline.getRemoteError());
    }

    private static MainlineStatus.@Nullable Rollback fromRollback(@Nullable MainlineRollback rollback) {
        return rollback == null
                ? null
                : new MainlineStatus.Rollback(
                        rollback.remoteCommit(),
                        rollback.countLostChanges(),
                        rollback.lostChanges().stream().map(ChangeId::value).toList(),
                        convertNullableEnum(rollback.action(), MainlineStatus.RollbackAction.class));
    }

    /** Returns whether the team's CI runs {@code job}, and so has its log. */
    public static boolean runsOnTeamCi(JobDetail job) {
        return WorkerSession.TEAM_CI.workerName().equals(job.worker());
    }
}
