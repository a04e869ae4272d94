package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.JobClaim;
import io.mergeq.core.model.SessionId;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobClaimTest {
    private static final JobClaim CLAIM = new JobClaim("first", "https://ci.example.com/1");

    private final TestQueue queue = new TestQueue(10);

    @Test
    void onlyTheFirstJobClaimsASession() {
        SessionId session = openJobSession(1_000);

        queue.applyCommand(new Command.ClaimSession(session, CLAIM));
        queue.applyCommand(new Command.SetSessionSuspected(session, true));
        queue.applyCommand(new Command.ClaimSession(session, CLAIM));

        queue.assertRejected(
                new Command.ClaimSession(session, new JobClaim("second", CLAIM.url())),
                Rejection.Reason.UNKNOWN_SESSION);
        queue.assertRejected(
                new Command.ClaimSession(queue.openSession("worker", 1), CLAIM), Rejection.Reason.UNKNOWN_SESSION);
        queue.applyCommand(new Command.CloseSession(session));
        queue.assertRejected(new Command.ClaimSession(session, CLAIM), Rejection.Reason.UNKNOWN_SESSION);
    }

    @Test
    void buildsPreferWorkersAndThenOlderJobsAndLinkToTheirJob() {
        openJobSession(2_000);
        SessionId olderJob = openJobSession(1_000);
        SessionId worker = queue.openSession("worker", 1);
        List.of("a", "b", "c").forEach(id -> queue.submitChange(id, id));

        assertThat(queue.fundPath("a").session()).isEqualTo(worker);
        BuildSpec beforeClaim = queue.fundPath("b");
        queue.applyCommand(new Command.ClaimSession(olderJob, CLAIM));
        assertThat(queue.getLedger().getCluster().getSessionRuns(olderJob))
                .map(run -> run.findBuild().getRecord().jobUrl())
                .containsExactly(CLAIM.url());
        queue.finishBuild(beforeClaim, BuildResult.PASSED);
        queue.fundPath("c");
        assertThat(queue.getLedger().getCluster().getSessionRuns(olderJob))
                .map(run -> run.findBuild().getRecord().jobUrl())
                .containsExactly(CLAIM.url());
    }

    @Test
    void buildsPreferAStartedJobToAnOlderSessionWithoutOne() {
        openJobSession(1_000);
        SessionId started = openJobSession(2_000);
        queue.applyCommand(new Command.ClaimSession(started, CLAIM));
        queue.submitChange("a", "a");

        assertThat(queue.fundPath("a").session()).isEqualTo(started);
    }

    private SessionId openJobSession(long timeMs) {
        SessionId session = SessionId.forJob(timeMs, "job-" + timeMs);
        queue.applyCommand(new Command.OpenSession(session, session.getJobWorkerName(), 1));
        return session;
    }
}
