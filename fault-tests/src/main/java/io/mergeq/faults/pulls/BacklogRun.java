package io.mergeq.faults.pulls;

import com.google.common.collect.Sets;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.QueueSummary;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.faults.TaskGroup;
import io.mergeq.faults.git.PlantedRepository;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Measures the requests and delays of a large backlog on Gitea. Its clients send Gitea no reads while it measures. */
final class BacklogRun {
    private static final String AUTHOR = TestHost.WRITERS.get(0);
    private static final String REVIEWER = TestHost.WRITERS.get(1);
    private static final String FILE_PREFIX = "/backlog-";
    private static final Duration OUTAGE = Duration.ofSeconds(3);
    private static final Duration PHASE_TIMEOUT = Duration.ofMinutes(30);

    private record Member(long number, String file) {
        String getChangeId() {
            return "pr-" + number + "-1";
        }
    }

    private final Deployment deployment;
    private final GiteaServer server;
    private final BacklogOptions options;
    private final double ratePerHour;
    private final Random random;
    private final Map<Member, Long> labelTimesMs = new HashMap<>();
    private final List<DelayReport.Delay> delays = new ArrayList<>();
    private final List<RequestLog.Traffic> traffic = new ArrayList<>();

    BacklogRun(Deployment deployment, GiteaServer server, BacklogOptions options, double ratePerHour, long seed) {
        this.deployment = deployment;
        this.server = server;
        this.options = options;
        this.ratePerHour = ratePerHour;
        this.random = new Random(seed);
    }

    PullRequestsCommand.Result runPhases() throws IOException, InterruptedException {
        deployment.getClient().getControls().pauseLanding("benchmark");
        List<Member> group = openPullRequests("group", options.queuedCount, true);
        List<Member> waiting = openPullRequests("waiting", options.waitingCount, false);
        openPullRequests("unlabelled", options.unlabelledCount, false);
        List<Member> concurrent = openPullRequests("concurrent", options.arrivalCount, true);
        List<Member> steady = openPullRequests("steady", options.arrivalCount, true);
        List<Member> failover = openPullRequests("failover", options.arrivalCount, true);

        Duration idleDuration = Duration.ofSeconds(options.idleDurationS);
        long startMs = System.currentTimeMillis();
        group.forEach(this::addLabel);
        waiting.forEach(member -> server.setLabel(member.number(), REVIEWER, true));
        waitUntil("the group to be built", () -> {
            QueueSummary summary = deployment.getClient().getQueueSummary();
            return summary.pendingCount() == group.size() && summary.runningBuildCount() == 0;
        });
        // The reads that the labels caused end in this time.
        Thread.sleep(idleDuration.toMillis() / 2);
        recordTraffic("queueing", startMs, 0);

        startMs = System.currentTimeMillis();
        Thread.sleep(idleDuration.toMillis());
        recordTraffic("idle", startMs, 0);

        long resumedAtMs = System.currentTimeMillis();
        deployment.getClient().getControls().resumeLanding();
        landArrivals("group", concurrent, group);
        Map<Long, Long> mergeTimesMs = server.readRequestLog().computeMergeTimesMs();
        addDelay(
                "group: ready to on the mainline",
                group,
                member -> Objects.requireNonNull(getChange(member).resolvedAtMs()) - resumedAtMs);
        addDelay(
                "group: ready to shown as merged",
                group,
                member -> Objects.requireNonNull(mergeTimesMs.get(member.number())) - resumedAtMs);

        landArrivals("steady", steady, List.of());
        try (TaskGroup tasks = new TaskGroup()) {
            tasks.startTask(() -> deployment.killLeader(OUTAGE));
            landArrivals("leader kill", failover, List.of());
            tasks.awaitTasks();
        }
        return new PullRequestsCommand.Result(checkOutcome(), delays, traffic);
    }

    /** Labels {@code arrivals} at random times, and records the phase once they and {@code queued} show as merged. */
    private void landArrivals(String phase, List<Member> arrivals, List<Member> queued)
            throws IOException, InterruptedException {
        long startMs = System.currentTimeMillis();
        for (Member member : arrivals) {
            Thread.sleep(
                    Math.round(random.nextExponential() * Duration.ofHours(1).toMillis() / ratePerHour));
            addLabel(member);
        }
        waitUntil(
                "the merges",
                () -> server.readRequestLog()
                        .computeMergeTimesMs()
                        .keySet()
                        .containsAll(labelTimesMs.keySet().stream()
                                .map(Member::number)
                                .toList()));
        recordTraffic(phase, startMs, arrivals.size() + queued.size());
        addDelay(
                phase + ": label to queued",
                arrivals,
                member -> getChange(member).acceptedAtMs() - Objects.requireNonNull(labelTimesMs.get(member)));
        Map<Long, Long> mergeTimesMs = server.readRequestLog().computeMergeTimesMs();
        Map<String, Long> decisionTimesMs = new HashMap<>();
        DelayReport report = new DelayReport(deployment);
        addDelay(
                phase + ": passed build to shown as merged",
                arrivals,
                member -> Objects.requireNonNull(mergeTimesMs.get(member.number()))
                        - report.computeDecisionTimeMs(member.getChangeId(), decisionTimesMs));
    }

    private List<Member> openPullRequests(String name, int count, boolean approved) throws IOException {
        List<String> files = IntStream.range(0, count)
                .mapToObj(index -> TestRepository.selectModule(random) + FILE_PREFIX + name + "-" + index)
                .toList();
        TestRepository repository = deployment.getRepository();
        repository.importCommits(IntStream.range(0, count)
                .mapToObj(index -> PlantedRepository.formatCommit(
                        name + "-" + index, repository.getInitialCommit(), Map.of(files.get(index), "text")))
                .collect(Collectors.joining()));
        server.setHooksEnabled(false, "update");
        if (count > 0) {
            repository.runGit("push", server.getPushUrl(AUTHOR), "refs/heads/" + name + "-*:refs/heads/" + name + "-*");
        }
        server.setHooksEnabled(false, "pre-receive", "post-receive");
        List<Member> members = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            String branch = name + "-" + index;
            long number = server.openPullRequest(AUTHOR, branch, "main", branch);
            if (approved) {
                String commit = repository.runGit("rev-parse", branch);
                server.submitReview(number, REVIEWER, commit, true);
                server.setRequiredCheck(commit, true);
            }
            members.add(new Member(number, files.get(index)));
        }
        server.setHooksEnabled(true, "update", "pre-receive", "post-receive");
        return members;
    }

    private List<CheckResult> checkOutcome() {
        Set<String> expectedFiles =
                labelTimesMs.keySet().stream().map(Member::file).collect(Collectors.toSet());
        Set<String> actualFiles = deployment.listMainlineFiles().stream()
                .filter(path -> path.contains(FILE_PREFIX))
                .collect(Collectors.toSet());
        return List.of(
                CheckResult.ofViolations(
                        "approved",
                        "mainline",
                        "the mainline has exactly the files of the " + expectedFiles.size()
                                + " approved and labelled pull requests",
                        List.copyOf(Sets.symmetricDifference(expectedFiles, actualFiles))),
                CheckResult.ofViolations(
                        "merged",
                        "code host",
                        "they show as merged",
                        labelTimesMs.keySet().stream()
                                .filter(member ->
                                        server.readPullRequest(member.number()).mergeCommit() == null)
                                .map(member -> member + " is not merged")
                                .toList()));
    }

    private void addLabel(Member member) {
        labelTimesMs.put(member, System.currentTimeMillis());
        server.setLabel(member.number(), REVIEWER, true);
    }

    private ChangeDetail getChange(Member member) {
        return deployment.getClient().getChange(member.getChangeId());
    }

    private void addDelay(String name, List<Member> members, ToLongFunction<Member> delayMs) {
        delays.add(DelayReport.Delay.fromSamples(name, members.stream().map(delayMs::applyAsLong)));
    }

    private void recordTraffic(String phase, long startMs, int landedCount) {
        traffic.add(server.readRequestLog().computeTraffic(phase, startMs, System.currentTimeMillis(), landedCount));
    }

    private static void waitUntil(String description, BooleanSupplier condition) {
        Polling.requireCondition(
                description,
                () -> {
                    LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
                    return condition.getAsBoolean();
                },
                PHASE_TIMEOUT);
    }
}
