package io.mergeq.coordinator.ci;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiCanceller;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.codehost.ci.CiObservation;
import io.mergeq.codehost.ci.CiReporter;
import io.mergeq.codehost.ci.CiRun;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A CI that builds pushed branches, with the statuses that reach the code host and its own record of what it runs. */
final class SimulatedCi implements CiHost, CiCanceller {
    static final List<String> CHECKS = List.of("linux", "windows");
    static final CiReporter REPORTER = new CiReporter.Account("ci");
    static final long TIMEOUT_MS = 60_000;

    /** What the CI offers to mergeq. */
    enum Kind {
        /** Like Buildbot: it confirms ends, loses statuses while the host is down, and repeats its builds after an outage. */
        CONFIRMING,
        /** It stops runs on request, reports them as failed, and confirms nothing. An outage ends its running checks silently. */
        STOPPING,
        /** Like {@code STOPPING}, without cancellation. */
        UNCANCELLABLE
    }

    /** The execution of one check. */
    private static final class Check {
        final String name;
        CheckState state = CheckState.UNREPORTED;
        int attemptCount;

        Check(String name) {
            this.name = name;
        }
    }

    /** One pushed branch. */
    private record Execution(
            String commit, boolean isDefective, List<Check> checks, List<CiObservation.Report> reports) {
        boolean isOpen() {
            return checks.stream().anyMatch(check -> !check.state.hasEnded());
        }

        boolean isKnown() {
            return checks.stream().anyMatch(check -> check.state != CheckState.UNREPORTED);
        }
    }

    final Kind kind;
    private final CiEnvironment environment;
    private final Map<String, Execution> executionsByCommit = new LinkedHashMap<>();
    private final Set<Execution> openExecutions = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<String> brokenCommits = new HashSet<>();
    private final Set<String> lostCommits = new HashSet<>();
    private Consumer<String> webhookReceiver = commit -> {};
    private long downUntilMs;

    /** The result of every check while the machines are broken, or null. */
    CheckState brokenResult;

    /** Whether each check is queued only once the previous one has passed, and otherwise never reports. */
    boolean hasStages;

    /** With stages, the time after which the next check is queued although the previous one has failed, or null if it never is. */
    Duration delayAfterFailedStage;

    /** The result of the check that finds a defect. */
    CheckState defectResult = CheckState.FAILED;

    /** The number of checks that start before one that flakes. It is negative if none will. */
    int checksBeforeFlake = -1;

    /** Whether a check that will fail posts that at its start, and again at its end. All checks then take equally long. */
    boolean postsFailuresEarly;

    /** The number of pushes before one that the CI loses in a crash. It is negative if none will be lost. */
    int pushesBeforeLoss = -1;

    /** How long the CI takes at least to notice a push. */
    Duration noticeDelay = Duration.ZERO;

    SimulatedCi(CiEnvironment environment, Kind kind) {
        this.environment = environment;
        this.kind = kind;
    }

    void setWebhookReceiver(Consumer<String> receiver) {
        webhookReceiver = receiver;
    }

    /** Returns the commits that the CI has yet to notice, has queued or is building. */
    Set<String> listOpenCommits() {
        openExecutions.removeIf(execution -> !execution.isOpen());
        return openExecutions.stream().map(Execution::commit).collect(Collectors.toSet());
    }

    boolean hasPassed(String commit) {
        Execution execution = executionsByCommit.get(commit);
        return execution != null && execution.checks.stream().allMatch(check -> check.state == CheckState.PASSED);
    }

    boolean hasCauseOfFailure(String commit) {
        Execution execution = executionsByCommit.get(commit);
        return execution != null && (execution.isDefective || brokenCommits.contains(commit));
    }

    void observePush(String commit, boolean isDefective) {
        Execution execution = new Execution(
                commit, isDefective, CHECKS.stream().map(Check::new).toList(), new ArrayList<>());
        assertThat(executionsByCommit.put(commit, execution))
                .as("P6: %s is pushed once", commit)
                .isNull();
        if (pushesBeforeLoss-- == 0) {
            lostCommits.add(commit);
            return;
        }
        openExecutions.add(execution);
        scheduleWhenUp(
                noticeDelay.toMillis() + environment.drawDelayMs(3_000),
                () -> execution.checks.stream()
                        .limit(hasStages ? 1 : CHECKS.size())
                        .forEach(check -> queueCheck(execution, check)));
        if (environment.injectFault(10)) {
            CHECKS.forEach(check -> execution.reports.add(
                    new CiObservation.Report(check, new CiReporter.Account("forger"), CheckState.PASSED, "", "")));
        }
    }

    void startOutage(long durationMs) {
        downUntilMs = Math.max(downUntilMs, environment.getNowMs() + durationMs);
        for (Execution execution : executionsByCommit.values()) {
            for (Check check : execution.checks) {
                if (check.state == CheckState.RUNNING) {
                    check.state = kind == Kind.CONFIRMING ? CheckState.QUEUED : CheckState.CANCELLED;
                    scheduleWhenUp(environment.drawDelayMs(1_000), () -> startCheck(execution, check));
                }
            }
        }
    }

    /** Fails every running check at once, as GitHub does for lost runners, and returns how many runs had one. */
    int loseRunners() {
        Set<String> commits = new HashSet<>();
        for (Execution execution : executionsByCommit.values()) {
            for (Check check : execution.checks) {
                if (check.state == CheckState.RUNNING) {
                    commits.add(execution.commit);
                    setState(execution, check, CheckState.FAILED);
                }
            }
        }
        brokenCommits.addAll(commits);
        return commits.size();
    }

    @Override
    public Map<CiRun, CiObservation> readObservations(List<CiRun> runs) {
        environment.sendRequest();
        if (environment.isHostDown()) {
            throw new CodeHostException("the host is down");
        }
        Map<CiRun, CiObservation> observations = new HashMap<>();
        for (CiRun run : runs) {
            Execution execution = executionsByCommit.get(run.commit());
            if (!environment.injectFault(30)) {
                observations.put(
                        run,
                        new CiObservation(
                                run.commit(),
                                execution == null ? List.of() : List.copyOf(execution.reports),
                                List.of(),
                                Instant.EPOCH));
            }
        }
        environment.delayCaller();
        return observations;
    }

    @Override
    public CiCanceller getActionsCanceller() {
        return UNSUPPORTED;
    }

    @Override
    public Map<CiRun, Progress> cancelRuns(List<CiRun> runs) {
        if (kind == Kind.UNCANCELLABLE) {
            return UNSUPPORTED.cancelRuns(runs);
        }
        Map<CiRun, Progress> progress = readProgress(runs);
        Maps.filterValues(progress, Progress.STOPPING::equals).keySet().stream()
                .map(run -> executionsByCommit.get(run.commit()))
                .forEach(execution -> scheduleWhenUp(environment.drawDelayMs(5_000), () -> stopChecks(execution)));
        environment.delayCaller();
        return kind == Kind.CONFIRMING ? progress : Maps.toMap(runs, run -> Progress.STOPPING);
    }

    @Override
    public boolean readsCi() {
        return kind == Kind.CONFIRMING;
    }

    @Override
    public Set<CiRun> findEndedRuns(List<CiRun> runs) {
        return Maps.filterEntries(
                        readProgress(runs),
                        entry -> entry.getValue() == Progress.ENDED
                                || isSkipped(entry.getKey().commit()))
                .keySet();
    }

    /** Returns whether the push of {@code commit} was lost, and the CI has scheduled a later one. */
    private boolean isSkipped(String commit) {
        return lostCommits.contains(commit)
                && executionsByCommit.values().stream()
                        .dropWhile(execution -> !execution.commit.equals(commit))
                        .anyMatch(Execution::isKnown);
    }

    private Map<CiRun, Progress> readProgress(List<CiRun> runs) {
        environment.sendRequest();
        if (environment.getNowMs() < downUntilMs) {
            throw new CodeHostException("the CI is down");
        }
        return Maps.toMap(runs, run -> {
            Execution execution = executionsByCommit.get(run.commit());
            if (execution == null || !execution.isKnown()) {
                return Progress.NOT_FOUND;
            }
            return execution.isOpen() ? Progress.STOPPING : Progress.ENDED;
        });
    }

    /** Some checks wait for a machine for longer than the timeout. */
    private void queueCheck(Execution execution, Check check) {
        setState(execution, check, CheckState.QUEUED);
        scheduleWhenUp(
                environment.drawDelayMs(environment.injectFault(20) ? 3 * TIMEOUT_MS : 2_000),
                () -> startCheck(execution, check));
    }

    private void startCheck(Execution execution, Check check) {
        if (check.state != CheckState.QUEUED) {
            return;
        }
        int attempt = ++check.attemptCount;
        setState(execution, check, CheckState.RUNNING);
        boolean flakes = checksBeforeFlake-- == 0;
        boolean fails = flakes || (check.name.equals(hasStages ? "linux" : "windows") && execution.isDefective);
        CheckState result = Objects.requireNonNullElse(brokenResult, fails ? defectResult : CheckState.PASSED);
        if (brokenResult != null || flakes) {
            brokenCommits.add(execution.commit);
        }
        if (postsFailuresEarly && result == CheckState.FAILED) {
            postReport(execution, check, result);
        }
        long durationMs = postsFailuresEarly ? TIMEOUT_MS / 2 : 5_000 + environment.drawDelayMs(TIMEOUT_MS - 5_000);
        environment.loop.scheduleTask(durationMs, () -> {
            if (check.state == CheckState.RUNNING && check.attemptCount == attempt) {
                setState(execution, check, result);
                if (hasStages) {
                    continuePipeline(execution, check);
                }
            }
        });
    }

    private void continuePipeline(Execution execution, Check endedCheck) {
        List<Check> laterChecks = execution.checks.subList(execution.checks.indexOf(endedCheck) + 1, CHECKS.size());
        boolean hasPassed = endedCheck.state == CheckState.PASSED;
        if (!hasPassed && delayAfterFailedStage == null) {
            laterChecks.forEach(check -> check.state = CheckState.SKIPPED);
        } else if (!laterChecks.isEmpty()) {
            scheduleWhenUp(
                    hasPassed ? environment.drawDelayMs(30_000) : delayAfterFailedStage.toMillis(),
                    () -> queueCheck(execution, laterChecks.get(0)));
        }
    }

    private void stopChecks(Execution execution) {
        execution.checks.stream()
                .filter(check -> !check.state.hasEnded())
                .forEach(check ->
                        setState(execution, check, kind == Kind.CONFIRMING ? CheckState.CANCELLED : CheckState.FAILED));
    }

    private void setState(Execution execution, Check check, CheckState state) {
        check.state = state;
        postReport(execution, check, state);
    }

    private void postReport(Execution execution, Check check, CheckState state) {
        String url = "http://127.0.0.1/" + check.name + "/" + check.attemptCount;
        CiObservation.Report report = postsFailuresEarly && state == CheckState.FAILED
                ? CiObservation.Report.ofCommitStatus(check.name, "ci", "failure", "", url)
                : new CiObservation.Report(check.name, REPORTER, state, url, url);
        if (kind != Kind.CONFIRMING || !environment.isHostDown()) {
            execution.reports.addAll(Collections.nCopies(environment.injectFault(10) ? 2 : 1, report));
            if (!environment.isHostDown() && !environment.injectFault(10)) {
                environment.loop.scheduleTask(
                        environment.drawDelayMs(100), () -> webhookReceiver.accept(execution.commit));
            }
        }
    }

    private void scheduleWhenUp(long delayMs, Runnable action) {
        environment.loop.scheduleTask(delayMs, () -> {
            if (environment.getNowMs() < downUntilMs) {
                scheduleWhenUp(downUntilMs - environment.getNowMs(), action);
            } else {
                action.run();
            }
        });
    }
}
