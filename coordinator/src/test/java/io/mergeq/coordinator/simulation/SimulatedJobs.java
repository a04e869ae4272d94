package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.Verdict;
import java.util.List;

/** The jobs that the remote's commits require, and P2 for them: workers passed each job of the commit on which a change landed. */
final class SimulatedJobs implements Invariant {
    /** The first two cover every job. The third is a worker of an earlier release. */
    static final List<List<String>> WORKER_LABELS =
            List.of(List.of("linux"), List.of("macos"), List.of(), List.of("linux", "macos"));

    /** Each commit on this target, landed or pushed, selects the next of {@link #JOB_FILES}. */
    private static final String EDITING_TARGET = "t2";

    private static final RequiredJob LINUX = new RequiredJob("linux", "make", List.of("linux"), List.of("t0", "t1"));
    private static final RequiredJob MACOS = new RequiredJob("macos", "make", List.of("macos"), List.of("t0", "t3"));
    private static final List<List<RequiredJob>> JOB_FILES = List.of(
            List.of(LINUX, MACOS),
            List.of(LINUX, MACOS, new RequiredJob("lint", "lint", List.of(), List.of())),
            List.of(LINUX, new RequiredJob("macos", "make test", List.of("macos"), List.of("t*"))),
            List.of());

    private final SimulatedRemote remote;
    private final Observations observed;
    private final String rootCommit;

    SimulatedJobs(SimulatedRemote remote, Observations observed) {
        this.remote = remote;
        this.observed = observed;
        this.rootCommit = remote.getRefs().tip();
    }

    List<RequiredJob> readJobs(String commit) {
        return getJobsAfter(remote.listCommits(rootCommit, commit));
    }

    @Override
    public void checkCommittedEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeResolved resolved
                && resolved.outcome().verdict() instanceof Verdict.Landed landed) {
            List<SimulatedRemote.Commit> commits = remote.listCommits(rootCommit, landed.commit());
            List<RequiredJob> expected = RequiredJob.selectJobs(
                    getJobsAfter(commits.subList(0, commits.size() - 1)),
                    resolved.outcome().spec().targets());
            List<RequiredJob> passed = observed.listPasses(landed.build()).stream()
                    .map(execution -> execution.request.job())
                    .toList();
            verify(passed.containsAll(expected), "P2: %s passed the jobs %s, not %s", landed, passed, expected);
        }
    }

    private static List<RequiredJob> getJobsAfter(List<SimulatedRemote.Commit> commits) {
        long editCount = commits.stream()
                .filter(commit -> commit.targets().contains(EDITING_TARGET))
                .count();
        return JOB_FILES.get((int) (editCount % JOB_FILES.size()));
    }
}
