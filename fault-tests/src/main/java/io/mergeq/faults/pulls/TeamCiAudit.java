package io.mergeq.faults.pulls;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.VerdictDetail;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Compares the records of the team's CI with the budget, the mainline and the remaining branches. */
record TeamCiAudit(Deployment deployment, TestCi ci, TeamCiWorkload workload) {
    private static final String BRANCH_PREFIX = "mergeq/build/";
    private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(3);

    /** Waits until the CI is idle and the branches of runs are deleted. */
    CheckResult checkCleanup() {
        Polling.waitUntil(() -> listRemainders().isEmpty(), CLEANUP_TIMEOUT);
        return CheckResult.ofViolations("cleanup", "code host", "no branch of a run is left", listRemainders());
    }

    List<CheckResult> checkRuns(int budget) {
        List<TestCi.Run> runs = ci.listRuns();
        int peakCount = computePeakCount(runs);
        List<String> unexpectedRuns = runs.stream()
                .collect(Collectors.groupingBy(TestCi.Run::branch, TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .filter(entry -> entry.getValue() > 1 || !entry.getKey().startsWith(BRANCH_PREFIX))
                .map(entry -> "branch " + entry.getKey() + " has " + entry.getValue() + " runs")
                .toList();
        return List.of(
                CheckResult.of(
                        "budget",
                        "CI",
                        peakCount <= budget && !runs.isEmpty(),
                        "at most " + peakCount + " of " + runs.size()
                                + " runs were queued or running at once, with a budget of " + budget),
                CheckResult.ofViolations(
                        "once", "CI", "only the branches of runs were built, each once", unexpectedRuns));
    }

    /** Returns the most runs at one instant. One that ends at the time of another's start does not overlap with it. */
    private static int computePeakCount(List<TestCi.Run> runs) {
        Map<Long, Integer> deltasByTimeMs = new TreeMap<>();
        for (TestCi.Run run : runs) {
            deltasByTimeMs.merge(run.startMs(), 1, Integer::sum);
            deltasByTimeMs.merge(run.endMs(), -1, Integer::sum);
        }
        int count = 0;
        int peakCount = 0;
        for (int delta : deltasByTimeMs.values()) {
            count += delta;
            peakCount = Math.max(peakCount, count);
        }
        return peakCount;
    }

    CheckResult checkGroups() {
        long groupCount = indexLandings().asMap().values().stream()
                .filter(members -> members.size() > 1)
                .count();
        return CheckResult.of("groups", "CI", groupCount > 0, groupCount + " builds have landed several pull requests");
    }

    private ListMultimap<String, TestPullRequest> indexLandings() {
        ListMultimap<String, TestPullRequest> membersByBuild = ArrayListMultimap.create();
        workload.getModules().keySet().stream()
                .filter(pullRequest -> pullRequest.findLanding().isPresent())
                .forEach(landed -> membersByBuild.put(getVerdict(landed).build(), landed));
        return membersByBuild;
    }

    /** After the last commit that a build has landed, the module of each of its members must be as the CI has tested it. */
    CheckResult checkTestedTrees() {
        ListMultimap<String, TestPullRequest> membersByBuild = indexLandings();
        List<String> violations = new ArrayList<>();
        membersByBuild.asMap().forEach((build, members) -> {
            TestPullRequest last = Collections.max(
                    members, Comparator.comparing(member -> getVerdict(member).mainlineIndex()));
            String commit = Objects.requireNonNull(getVerdict(last).commit());
            try {
                List<String> testedEntries = readPass(getChange(last), build).treeEntries();
                for (TestPullRequest member : members) {
                    String module = Objects.requireNonNull(workload.getModules().get(member));
                    if (!testedEntries.contains(deployment.getRepository().runGit("ls-tree", commit, module))) {
                        violations.add(
                                member + " landed " + module + " in another state than " + build + " has tested");
                    }
                }
            } catch (UncheckedIOException e) {
                violations.add(last + " landed from " + build + ", of which the CI has no pass: " + e.getCause());
            }
        });
        return CheckResult.ofViolations(
                "tested",
                "CI",
                "the CI has passed the trees of all " + membersByBuild.size() + " landings, in "
                        + membersByBuild.keySet().size() + " builds",
                violations);
    }

    /**
     * Returns the time from when a change could land until the queue had recorded its push.
     *
     * @param reportTimesMs when the host received the last result for each commit
     */
    DelayReport.Delay computeLandingDelay(Map<String, Long> reportTimesMs) {
        DelayReport report = new DelayReport(
                deployment.getClient(),
                (change, build) -> Objects.requireNonNull(
                        reportTimesMs.get(readPass(change, build.id()).commit())));
        Map<String, Long> decisionTimesMs = new HashMap<>();
        return DelayReport.Delay.fromSamples(
                "passed check to pushed landing",
                workload.getModules().keySet().stream()
                        .flatMap(pullRequest -> pullRequest.findLanding().stream())
                        .map(TestPullRequest.Landing::change)
                        .map(change -> Objects.requireNonNull(change.resolvedAtMs())
                                - report.computeDecisionTimeMs(change.id(), decisionTimesMs)));
    }

    private TeamCiWorkload.Pass readPass(ChangeDetail change, String buildId) {
        String run = change.builds().stream()
                .filter(build -> build.id().equals(buildId))
                .map(BuildDetail::jobs)
                .findFirst()
                .map(jobs -> jobs.get(0).run())
                .orElse(buildId);
        try {
            return workload.readPass(run);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> listRemainders() {
        String url = deployment.queryHost(host -> host.getPushUrl(TestHost.WRITERS.get(0)));
        List<String> remainders = new ArrayList<>(deployment
                .getRepository()
                .runGit("ls-remote", url, "refs/heads/" + BRANCH_PREFIX + "*")
                .lines()
                .map(line -> "the host still has " + line)
                .toList());
        if (remainders.isEmpty()) {
            ci.listRuns().stream()
                    .filter(run -> run.endMs() == Long.MAX_VALUE)
                    .forEach(run -> remainders.add("the CI still runs " + run.branch()));
        }
        return remainders;
    }

    private static ChangeDetail getChange(TestPullRequest landed) {
        return landed.findLanding().orElseThrow().change();
    }

    private static VerdictDetail getVerdict(TestPullRequest landed) {
        return Objects.requireNonNull(getChange(landed).verdict());
    }
}
