package io.mergeq.api.events;

import io.mergeq.api.ApiJson;
import io.mergeq.core.BuildId;
import io.mergeq.core.BuildReport;
import io.mergeq.core.BuildResult;
import io.mergeq.core.BuildSpec;
import io.mergeq.core.ChangeId;
import io.mergeq.core.ChangeSpec;
import io.mergeq.core.MainlineEvent;
import io.mergeq.core.QueueEvent;
import io.mergeq.core.Verdict;
import io.mergeq.core.WorkerSession;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates log events from the state machine's events, and from other log events. */
final class LogEventMapper {
    private LogEventMapper() {}

    static LogEvent mapEvent(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFunded funded) {
            BuildSpec build = funded.build();
            return new LogEvent.BuildFunded(
                    build.id().toString(),
                    build.head().value(),
                    ApiJson.formatEnum(build.kind()),
                    mapAll(build.assumesLanded(), ChangeId::value),
                    mapAll(build.assumesNotLanded(), ChangeId::value),
                    build.session().value(),
                    build.workerName());
        } else if (event instanceof QueueEvent.BuildCancelRequested request) {
            BuildSpec build = request.build();
            return new LogEvent.BuildCancelRequested(
                    build.id().toString(), build.head().value(), ApiJson.formatEnum(request.reason()));
        } else if (event instanceof QueueEvent.BuildFinished finished) {
            BuildSpec build = finished.build();
            BuildReport report = finished.report();
            return new LogEvent.BuildFinished(
                    build.id().toString(),
                    build.head().value(),
                    ApiJson.formatEnum(report.result()),
                    report.result() == BuildResult.FAILED ? report.failedTargets() : null,
                    report.message().isEmpty() ? null : report.message());
        } else if (event instanceof QueueEvent.ChangeAccepted accepted) {
            ChangeSpec spec = accepted.spec();
            return new LogEvent.ChangeAccepted(
                    spec.id().value(), spec.author(), spec.targets(), mapNullable(spec.parent(), ChangeId::value));
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            return mapVerdict(
                    resolved.outcome().spec().id().value(), resolved.outcome().verdict());
        } else if (event instanceof QueueEvent.QueueInitialized initialized) {
            return new LogEvent.QueueInitialized(initialized.budget());
        } else if (event instanceof QueueEvent.BudgetChanged changed) {
            return new LogEvent.BudgetChanged(changed.budget(), changed.actor());
        } else if (event instanceof QueueEvent.SessionOpened opened) {
            WorkerSession session = opened.session();
            return new LogEvent.SessionOpened(session.id().value(), session.workerName(), session.slotCount());
        } else if (event instanceof QueueEvent.SessionSuspicionChanged changed) {
            WorkerSession session = changed.session();
            return new LogEvent.SessionSuspicionChanged(
                    session.id().value(), session.workerName(), session.suspected());
        } else if (event instanceof QueueEvent.SessionClosed closed) {
            WorkerSession session = closed.session();
            return new LogEvent.SessionClosed(session.id().value(), session.workerName());
        } else if (event instanceof QueueEvent.LandingPaused paused) {
            return new LogEvent.LandingPaused(paused.reason(), paused.actor());
        } else if (event instanceof QueueEvent.LandingResumed resumed) {
            return new LogEvent.LandingResumed(resumed.actor());
        } else if (event instanceof QueueEvent.WorkerDrainChanged changed) {
            return new LogEvent.WorkerDrainChanged(changed.workerName(), changed.drained(), changed.actor());
        } else if (event instanceof QueueEvent.UrgencyChanged changed) {
            return new LogEvent.UrgencyChanged(changed.change().value(), changed.urgent(), changed.actor());
        } else if (event instanceof MainlineEvent mainline) {
            return MainlineEventMapper.mapEvent(mainline);
        }
        throw new IllegalArgumentException("unsupported event " + event);
    }

    static LogEvent mapChangeIds(LogEvent event, UnaryOperator<String> mapper) {
        if (event instanceof LogEvent.BuildFunded funded) {
            return new LogEvent.BuildFunded(
                    funded.build(),
                    mapper.apply(funded.head()),
                    funded.kind(),
                    mapAll(funded.assumesLanded(), mapper),
                    mapAll(funded.assumesNotLanded(), mapper),
                    funded.session(),
                    funded.worker());
        } else if (event instanceof LogEvent.BuildCancelRequested request) {
            return new LogEvent.BuildCancelRequested(
                    request.build(), mapNullable(request.head(), mapper), request.reason());
        } else if (event instanceof LogEvent.BuildFinished finished) {
            return new LogEvent.BuildFinished(
                    finished.build(),
                    mapNullable(finished.head(), mapper),
                    finished.result(),
                    finished.failedTargets(),
                    finished.message());
        } else if (event instanceof LogEvent.ChangeAccepted accepted) {
            return new LogEvent.ChangeAccepted(
                    mapper.apply(accepted.change()),
                    accepted.author(),
                    accepted.targets(),
                    mapNullable(accepted.parent(), mapper));
        } else if (event instanceof LogEvent.ChangeLanded landed) {
            return new LogEvent.ChangeLanded(mapper.apply(landed.change()), landed.build(), landed.mainlineIndex());
        } else if (event instanceof LogEvent.ChangeFailed failed) {
            return new LogEvent.ChangeFailed(
                    mapper.apply(failed.change()),
                    failed.reason(),
                    failed.message(),
                    failed.build(),
                    failed.target(),
                    mapNullable(failed.conflictsWith(), mapper));
        } else if (event instanceof LogEvent.ChangeCancelled cancelled) {
            return new LogEvent.ChangeCancelled(mapper.apply(cancelled.change()), cancelled.actor());
        } else if (event instanceof LogEvent.UrgencyChanged changed) {
            return new LogEvent.UrgencyChanged(mapper.apply(changed.change()), changed.urgent(), changed.actor());
        }
        return MainlineEventMapper.mapChangeIds(event, mapper);
    }

    private static LogEvent mapVerdict(String change, Verdict verdict) {
        if (verdict instanceof Verdict.Landed landed) {
            return new LogEvent.ChangeLanded(change, landed.build().toString(), landed.mainlineIndex());
        } else if (verdict instanceof Verdict.Failed failed) {
            return new LogEvent.ChangeFailed(
                    change,
                    ApiJson.formatEnum(failed.reason()),
                    failed.message(),
                    mapNullable(failed.build(), BuildId::toString),
                    failed.target(),
                    mapNullable(failed.conflictsWith(), ChangeId::value));
        }
        return new LogEvent.ChangeCancelled(change, ((Verdict.Cancelled) verdict).actor());
    }

    private static <T> List<String> mapAll(List<T> values, Function<T, String> mapper) {
        return values.stream().map(mapper).toList();
    }

    private static <T> @Nullable String mapNullable(@Nullable T value, Function<T, String> mapper) {
        return value == null ? null : mapper.apply(value);
    }
}
