package io.mergeq.api.mapping;

import io.mergeq.api.FaultStatus;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.MainlineStatus.Breakage;
import io.mergeq.api.MainlineStatus.Health;
import io.mergeq.api.QueueSummary;
import io.mergeq.core.attribution.AttributionView;
import io.mergeq.core.attribution.Fault;
import io.mergeq.core.attribution.Outage;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.mainline.MainlineRewrite;
import io.mergeq.core.mainline.MainlineView;
import io.mergeq.core.mainline.QueueMode;
import io.mergeq.core.queue.LandingPause;
import java.util.Map;
import java.util.stream.Collectors;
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

    public static QueueSummary.@Nullable Pause fromPause(@Nullable LandingPause pause) {
        return pause == null
                ? null
                : new QueueSummary.Pause(pause.actor(), pause.reason(), pause.pausedAtMs(), pause.allowUrgent());
    }

    /** Returns the quarantine of each worker by its name. The queue has one for each job that the worker fails. */
    public static Map<String, FaultStatus> indexQuarantines(AttributionView attribution) {
        return attribution.getQuarantines().values().stream()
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
                mainline.getRemoteError());
    }
}
