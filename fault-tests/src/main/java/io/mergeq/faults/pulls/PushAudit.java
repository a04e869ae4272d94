package io.mergeq.faults.pulls;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.VerdictDetail;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compares each push that the host has received with the trees that builds have listed in their logs. */
record PushAudit(Deployment deployment, GiteaServer host) {
    private static final String LOG_FILE = "test-pushes";

    /** A change on the mainline, the module that it edits, and the build from which it has landed. */
    private record Landing(String module, String build) {}

    void recordPushes() throws IOException {
        host.addHook("post-receive", "grep ' refs/heads/main$' >>" + LOG_FILE + "\nexit 0\n");
    }

    /** Requires that the deployment's repository has fetched the mainline. */
    List<CheckResult> checkPushes(Map<TestPullRequest, String> modulesByPullRequest) throws IOException {
        Map<String, Landing> landingsByCommit = new HashMap<>();
        modulesByPullRequest.forEach((pullRequest, module) -> pullRequest
                .findLanding()
                .ifPresent(landing -> {
                    VerdictDetail verdict =
                            Objects.requireNonNull(landing.change().verdict());
                    landingsByCommit.put(
                            verdict.commit(), new Landing(module, Objects.requireNonNull(verdict.build())));
                }));
        List<String> pushes = Files.readAllLines(host.getRepositoryDirectory().resolve(LOG_FILE));
        List<String> untestedModules = new ArrayList<>();
        SetMultimap<String, String> tipsByBuild = HashMultimap.create();
        Map<String, String> logsByBuild = new HashMap<>();
        for (String push : pushes) {
            String[] fields = push.split(" ", -1);
            String tip = fields[1];
            Map<String, String> lastBuildsByModule = new HashMap<>();
            for (String commit : deployment
                    .getRepository()
                    .runGit("rev-list", "--first-parent", "--reverse", fields[0] + ".." + tip)
                    .lines()
                    .toList()) {
                Landing landing = landingsByCommit.get(commit);
                if (landing == null) {
                    untestedModules.add("commit " + commit + " belongs to no landed pull request");
                } else {
                    lastBuildsByModule.put(landing.module, landing.build);
                    tipsByBuild.put(landing.build, tip);
                }
            }
            lastBuildsByModule.forEach((module, build) -> {
                String log = logsByBuild.computeIfAbsent(build, this::awaitPassedLog);
                if (log.lines().noneMatch(deployment.getRepository().runGit("ls-tree", tip, module)::equals)) {
                    untestedModules.add(
                            "tip " + tip + " has " + module + " in another state than " + build + " has tested");
                }
            });
        }
        return List.of(
                CheckResult.ofViolations(
                        "tested",
                        "mainline",
                        "all " + pushes.size() + " pushed tips equal a tested tree on the targets of their changes",
                        untestedModules),
                CheckResult.ofViolations(
                        "atomic",
                        "mainline",
                        landingsByCommit.size() + " changes landed from "
                                + tipsByBuild.keySet().size() + " builds, each in one push",
                        tipsByBuild.keySet().stream()
                                .filter(build -> tipsByBuild.get(build).size() > 1)
                                .map(build -> "build " + build + " landed in the pushes " + tipsByBuild.get(build))
                                .toList()));
    }

    /** A worker uploads the log after it has reported the result. */
    private String awaitPassedLog(String build) {
        deployment.waitUntil("the log of " + build, () -> readLog(build).endsWith("passed\n"));
        return readLog(build);
    }

    private String readLog(String build) {
        try {
            return deployment.getClient().getBuildLog(build).text();
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return "";
        }
    }
}
