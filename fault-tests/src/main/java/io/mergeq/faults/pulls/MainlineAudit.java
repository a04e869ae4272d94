package io.mergeq.faults.pulls;

import io.mergeq.verification.cluster.CheckResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Compares the host's mainline with the pull requests that the scenarios approved, without asking mergeq. */
record MainlineAudit(Deployment deployment) {
    List<CheckResult> checkMainline() {
        TestRepository repository = deployment.getRepository();
        repository.runGit("fetch", deployment.queryHost(TestHost::getCloneUrl), "main");
        Map<String, TestPullRequest> approvedByCommit = deployment.getPullRequests().stream()
                .filter(pullRequest -> pullRequest.findLanding().isPresent())
                .collect(Collectors.toMap(TestPullRequest::getCommit, Function.identity()));
        int approvedCount = approvedByCommit.size();
        List<String> unexpectedCommits = new ArrayList<>();
        List<String> brokenCommits = new ArrayList<>();
        List<String> lines = repository
                .runGit("log", "--first-parent", "--format=%H %P %s", repository.getInitialCommit() + "..FETCH_HEAD")
                .lines()
                .toList();
        for (String line : lines) {
            String[] fields = line.split(" ", 4);
            TestPullRequest source = approvedByCommit.remove(fields[2]);
            if (source == null || !fields[3].equals(source.formatMergeSubject())) {
                unexpectedCommits.add("unexpected commit " + line);
            }
            if (!repository.passesCheck(fields[0])) {
                brokenCommits.add("commit " + fields[0] + " does not build");
            }
        }
        approvedByCommit.values().forEach(missing -> unexpectedCommits.add(missing + " is not on the mainline"));
        List<String> wrongStates = deployment.getPullRequests().stream()
                .filter(pullRequest -> pullRequest.findLanding().isPresent()
                        != (pullRequest.readView().mergeCommit() != null))
                .map(pullRequest -> pullRequest + " shows the wrong state")
                .toList();
        return List.of(
                CheckResult.ofViolations(
                        "approved",
                        "mainline",
                        "the mainline is exactly the " + approvedCount
                                + " approved commits, with the subjects of the merge button",
                        unexpectedCommits),
                CheckResult.ofViolations(
                        "builds", "mainline", "all " + lines.size() + " mainline commits build", brokenCommits),
                CheckResult.ofViolations(
                        "merged",
                        "code host",
                        "of " + deployment.getPullRequests().size()
                                + " pull requests, exactly the landed ones show as merged",
                        wrongStates));
    }
}
