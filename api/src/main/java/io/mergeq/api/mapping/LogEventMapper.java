package io.mergeq.api.mapping;

import io.mergeq.api.ApiJson;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.QueueEventVisitor;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FreezeWindow;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SequenceIndex;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.model.WorkerSession;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates log events from the state machine's events. */
public final class LogEventMapper implements QueueEventVisitor, Control.Visitor<RuntimeException> {
    private final SequenceIndex index;
    private @Nullable LogEvent result;

    private LogEventMapper(SequenceIndex index) {
        this.index = index;
    }

    public static LogEntry toLogEntry(long timeMs, QueueName queue, QueueEvent event, SequenceIndex index) {
        LogEventMapper mapper = new LogEventMapper(index);
        event.accept(mapper);
        return new LogEntry(timeMs / 1000.0, queue.value(), Objects.requireNonNull(mapper.result));
    }

    @Override
    public void visit(QueueEvent.BuildFunded funded) {
        BuildSpec build = funded.build();
        result = new LogEvent.BuildFunded(
                build.id().toString(),
                build.head().value(),
                ApiJson.formatEnum(build.kind()),
                mapAll(build.assumesLanded().listIds(index), ChangeId::value),
                mapAll(build.assumesNotLanded().listIds(index), ChangeId::value),
                build.session().value(),
                build.workerName(),
                funded.checkTargets().isEmpty() ? null : funded.checkTargets(),
                build.members().isEmpty()
                        ? null
                        : mapAll(build.members(), member -> member.change().value()),
                build.skipsTargets() ? build.listReusedTargets() : null,
                PassMapper.toReusedPasses(build));
    }

    @Override
    public void visit(QueueEvent.BuildCancelRequested request) {
        BuildSpec build = request.build();
        result = new LogEvent.BuildCancelRequested(
                build.id().toString(), build.head().value(), ApiJson.formatEnum(request.reason()));
    }

    @Override
    public void visit(QueueEvent.TargetFailed failed) {
        BuildSpec build = failed.build();
        result =
                new LogEvent.TargetFailed(build.id().toString(), build.head().value(), failed.target(), failed.tests());
    }

    @Override
    public void visit(QueueEvent.BuildFinished finished) {
        BuildSpec build = finished.build();
        BuildReport report = finished.report();
        result = new LogEvent.BuildFinished(
                build.id().toString(),
                build.head().value(),
                ApiJson.formatEnum(report.result()),
                report.result() == BuildResult.FAILED ? report.failedTargets() : null,
                report.hintedChanges().isEmpty() ? null : mapAll(report.hintedChanges(), ChangeId::value),
                report.message().isEmpty() ? null : report.message(),
                build.job() == null ? findReusableTargets(report) : null);
    }

    @Override
    public void visit(QueueEvent.JobsRequired required) {
        result = new LogEvent.JobsRequired(required.jobs().stream()
                .map(job -> new LogEvent.JobsRequired.Job(
                        job.name(),
                        job.command(),
                        job.labels(),
                        job.targets(),
                        job.runsOnTeamCi() ? job.checks() : null))
                .toList());
    }

    @Override
    public void visit(QueueEvent.JobUpdated updated) {
        RunRecord record = updated.run();
        RunSpec spec = record.spec();
        String run = spec.id().toString();
        String job = Objects.requireNonNull(spec.job());
        String build = spec.build().toString();
        String head = spec.head().value();
        result = switch (record.state()) {
            case RUNNING ->
                new LogEvent.JobStarted(run, job, build, head, spec.session().value(), spec.workerName());
            case CANCELLING ->
                spec.isAdopted()
                        ? new LogEvent.RunAdopted(
                                run, Objects.requireNonNull(record.ciBranch()).formatName())
                        : new LogEvent.JobCancelRequested(
                                run,
                                job,
                                build,
                                head,
                                ApiJson.formatEnum(Objects.requireNonNull(record.cancelReason())));
            case FINISHED ->
                new LogEvent.JobFinished(
                        run,
                        job,
                        build,
                        head,
                        ApiJson.formatEnum(Objects.requireNonNull(record.result())),
                        findReusableTargets(
                                Objects.requireNonNull(record.completion()).report()));
        };
    }

    @Override
    public void visit(QueueEvent.ChangeAccepted accepted) {
        ChangeSpec spec = accepted.spec();
        result = new LogEvent.ChangeAccepted(
                spec.id().value(),
                spec.author(),
                spec.targets(),
                mapNullable(spec.parent(), ChangeId::value),
                accepted.submitter(),
                spec.priority() == Priority.NORMAL ? null : ApiJson.formatEnum(spec.priority()));
    }

    @Override
    public void visit(QueueEvent.ChangeResolved resolved) {
        result = mapVerdict(
                resolved.outcome().spec().id().value(), resolved.outcome().verdict());
    }

    @Override
    public void visit(QueueEvent.QueueInitialized initialized) {
        result = new LogEvent.QueueInitialized(initialized.budget());
    }

    @Override
    public void visit(QueueEvent.ControlApplied applied) {
        applied.control().accept(this);
    }

    @Override
    public void visit(Control.SetQueue changed) {
        QueueSettings settings = changed.settings();
        result = new LogEvent.QueueSet(
                changed.queue().value(),
                settings.repository(),
                settings.branch(),
                settings.weight(),
                QueueMapper.toOptions(settings).maxSlots(),
                settings.maxGroupSize(),
                PassMapper.toMode(settings.overrides().passReuse()),
                changed.actor());
    }

    @Override
    public void visit(Control.RemoveQueue removed) {
        result = new LogEvent.QueueRemoved(removed.queue().value(), removed.actor());
    }

    @Override
    public void visit(Control.SetBudget changed) {
        result = new LogEvent.BudgetChanged(changed.budget(), changed.actor());
    }

    @Override
    public void visit(QueueEvent.SessionOpened opened) {
        WorkerSession session = opened.session();
        result = new LogEvent.SessionOpened(session.id().value(), session.workerName(), session.slotCount());
    }

    @Override
    public void visit(QueueEvent.SessionSuspicionChanged changed) {
        WorkerSession session = changed.session();
        result = new LogEvent.SessionSuspicionChanged(session.id().value(), session.workerName(), session.suspected());
    }

    @Override
    public void visit(QueueEvent.SessionClosed closed) {
        WorkerSession session = closed.session();
        result = new LogEvent.SessionClosed(session.id().value(), session.workerName());
    }

    @Override
    public void visit(Control.PauseLanding paused) {
        result = new LogEvent.LandingPaused(
                paused.reason(), paused.actor(), paused.allowUrgent() ? true : null, paused.untilMs());
    }

    @Override
    public void visit(Control.SetFreezeWindow set) {
        FreezeWindow window = set.window();
        ScheduleText text = ScheduleText.fromSchedule(window.schedule());
        result = new LogEvent.FreezeWindowSet(
                window.name(),
                text.from(),
                text.to(),
                window.zone().id(),
                window.reason(),
                window.allowUrgent(),
                set.actor());
    }

    @Override
    public void visit(Control.RemoveFreezeWindow removal) {
        result = new LogEvent.FreezeWindowRemoved(removal.name(), removal.actor());
    }

    @Override
    public void visit(Control.LiftFreeze lift) {
        result = new LogEvent.FreezeLifted(lift.onlyUrgent(), lift.actor());
    }

    @Override
    public void visit(Control.ResumeLanding resumed) {
        result = new LogEvent.LandingResumed(resumed.actor());
    }

    @Override
    public void visit(Control.SetWorkerDrained changed) {
        result = new LogEvent.WorkerDrainChanged(changed.workerName(), changed.drained(), changed.actor());
    }

    @Override
    public void visit(QueueEvent.ChangeMoved moved) {
        result = new LogEvent.ChangeMoved(moved.change().value(), mapNullable(moved.before(), ChangeId::value));
    }

    @Override
    public void visit(Control.SetChangeUrgent changed) {
        result = new LogEvent.UrgencyChanged(changed.change().value(), changed.urgent(), changed.actor());
    }

    @Override
    public void visit(Control.ResolveRollback decided) {
        result = new LogEvent.RollbackDecided(
                decided.remoteCommit(), ApiJson.formatEnum(decided.action()), decided.actor());
    }

    @Override
    public void visit(Control.QuarantineTest quarantine) {
        result = new LogEvent.TestQuarantined(
                quarantine.test(), quarantine.untilMs(), quarantine.reason(), quarantine.actor());
    }

    @Override
    public void visit(Control.EndTestQuarantine end) {
        result = new LogEvent.TestQuarantineEnded(end.test(), end.actor());
    }

    @Override
    public void visit(Control.RequireConfirmation requirement) {
        result = new LogEvent.ConfirmationRequired(requirement.actor());
    }

    @Override
    public void visit(Control.ConfirmChanges confirmation) {
        result = new LogEvent.ChangesConfirmed(
                confirmation.changes().stream().map(ChangeId::value).toList(), confirmation.actor());
    }

    @Override
    public void visit(AttributionEvent attribution) {
        result = AttributionEventMapper.mapEvent(attribution);
    }

    @Override
    public void visit(MainlineEvent mainline) {
        result = MainlineEventMapper.mapEvent(mainline);
    }

    private static @Nullable List<String> findReusableTargets(BuildReport report) {
        TestResults results = report.testResults();
        return results.isReusable() && !results.passedTargets().isEmpty() ? results.passedTargets() : null;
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
                    mapNullable(failed.conflictsWith(), ChangeId::value),
                    failed.conflictCandidates().isEmpty()
                            ? null
                            : mapAll(failed.conflictCandidates(), ChangeId::value));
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
