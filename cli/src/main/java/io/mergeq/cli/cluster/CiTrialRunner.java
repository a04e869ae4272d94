package io.mergeq.cli.cluster;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.CiTrial;
import io.mergeq.api.EventPage;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.SetupRequirement.Result;
import io.mergeq.codehost.SetupRequirement.State;
import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiClient;
import io.mergeq.codehost.ci.CiDiagnosis;
import io.mergeq.codehost.ci.CiRun;
import io.mergeq.codehost.ci.CiSetup;
import io.mergeq.config.CiConfig;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Has a running queue build its mainline on the team's CI. The queue's own result proves the set-up. The host is read only to
 * show the progress, and to explain another result.
 */
final class CiTrialRunner {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final String REQUIREMENT = "the queue gets a pass of the mainline from the CI";

    private final QueueClient client;
    private final CodeHost host;
    private final CiConfig config;
    private final CiClient ci;
    private final PrintWriter progress;
    private long eventCursor;

    CiTrialRunner(QueueClient client, CodeHost host, CiConfig config, PrintWriter progress) {
        this.client = client;
        this.host = host;
        this.config = config;
        this.ci = CiClient.create(host.getCi(), config);
        this.progress = progress;
    }

    /** Runs each job of the CI in turn, and returns a result for each check. */
    List<Result> runTrials() {
        List<Result> results = new ArrayList<>();
        try {
            eventCursor = client.getQueueSummary().eventCursor();
            CiTrial first = client.startCiTrial(new CiTrial.Request(null, config.checks()));
            results.addAll(followTrial(first));
            for (String job : first.jobs().subList(1, first.jobs().size())) {
                results.addAll(followTrial(client.startCiTrial(new CiTrial.Request(job, null))));
            }
        } catch (ApiException | CodeHostException e) {
            results.add(new Result(REQUIREMENT, State.UNKNOWN, e.getMessage()));
        }
        return results;
    }

    /** Waits for the trial's end, or until no check has run or changed for the start timeout. */
    private List<Result> followTrial(CiTrial trial) {
        String branch = CiSetup.BRANCH_DIRECTORY + "/" + trial.run();
        printProgress("Building the mainline in branch " + branch + ".");
        Optional<CiRun> run = Optional.empty();
        Optional<CiDiagnosis> diagnosis = Optional.empty();
        Optional<LogEvent.BuildFinished> end = Optional.empty();
        Map<String, CheckState> states = Map.of();
        Stopwatch inactivity = Stopwatch.createStarted();
        while (end.isEmpty() && inactivity.elapsed().compareTo(config.startTimeout()) < 0) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            end = findEnd(trial);
            run = run.or(() -> host.findRefCommit("refs/heads/" + branch)
                    .map(commit -> new CiRun(branch, commit, trial.checks(), ci.reporter(), Instant.now())));
            Optional<CiDiagnosis> latest = run.flatMap(this::readDiagnosis);
            diagnosis = latest.isPresent() ? latest : diagnosis;
            Map<String, CheckState> newStates =
                    diagnosis.map(known -> known.computeState().checks()).orElse(states);
            if (!newStates.equals(states)) {
                printProgress(CiDiagnosis.formatStates(newStates));
            }
            if (!newStates.equals(states) || newStates.containsValue(CheckState.RUNNING)) {
                inactivity.reset().start();
            }
            states = newStates;
        }
        if (end.filter(event -> event.result().equals("passed")).isPresent()) {
            return trial.checks().stream()
                    .map(check -> new Result(CiDiagnosis.describeRequirement(check, branch), State.OK, null))
                    .toList();
        }
        List<Result> results =
                new ArrayList<>(diagnosis.map(CiDiagnosis::listResults).orElse(List.of()));
        results.add(new Result(
                REQUIREMENT,
                State.MISSING,
                end.map(event -> "the result of run " + trial.run() + " is " + event.result())
                        .orElse("run " + trial.run()
                                + " has not ended, and keeps its slot; if it never will, run 'mergeq ci release "
                                + trial.run() + "'")));
        return results;
    }

    private Optional<CiDiagnosis> readDiagnosis(CiRun run) {
        return Optional.ofNullable(ci.host().readObservations(List.of(run)).get(run))
                .map(observation -> new CiDiagnosis(run, observation));
    }

    private Optional<LogEvent.BuildFinished> findEnd(CiTrial trial) {
        EventPage page;
        do {
            page = client.getEvents(eventCursor, ApiLimits.MAX_EVENT_PAGE_SIZE, Duration.ZERO);
            eventCursor = page.nextCursor();
            for (LogEntry entry : page.events()) {
                if (entry.event() instanceof LogEvent.BuildFinished finished
                        && finished.build().equals(trial.build())) {
                    return Optional.of(finished);
                }
            }
        } while (!page.events().isEmpty());
        return Optional.empty();
    }

    private void printProgress(String text) {
        progress.println(text);
        progress.flush();
    }
}
