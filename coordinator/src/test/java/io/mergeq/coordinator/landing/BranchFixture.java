package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.BranchSubmitter;
import io.mergeq.git.submission.OtherQueues;
import io.mergeq.git.submission.SubmissionQueue;
import io.mergeq.git.submission.SubmissionResult;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.IOException;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Submits branches to a {@link LandingFixture} with the production analysis. */
final class BranchFixture implements SubmissionQueue {
    private final LandingFixture queue;
    private final BranchSubmitter submitter;
    private final Mirror mirror;
    private final MainlineInspector inspector;
    private boolean findsIntents;

    BranchFixture(LandingFixture queue) throws IOException {
        this.queue = queue;
        mirror = queue.openMirror();
        TargetAnalyzer analyzer = queue.createAnalyzer(mirror);
        inspector = new MainlineInspector(mirror, analyzer, this::findFinalChange);
        submitter = new BranchSubmitter(mirror, analyzer, this, queue.options.commits(), 1_000, Clock.systemUTC());
    }

    BranchSubmitter getSubmitter() {
        return submitter;
    }

    Mirror getMirror() {
        return mirror;
    }

    /** Submits {@code branch} with its name as the id. */
    void submitBranch(String branch) throws IOException {
        submitBranch(branch, new ChangeId(branch));
    }

    void submitBranch(String branch, ChangeId id) throws IOException {
        submitRequest(new BranchRequest(id, branch, "ada", false));
    }

    /** Like {@link #submitBranch(String)}, as the head of a pull request. */
    void submitPullRequest(String branch) throws IOException {
        submitRequest(new BranchRequest(new ChangeId(branch), branch, "ada", false)
                .withPullRequest(
                        new PullRequestOrigin(1, "url", branch, "ada", branch, "1", null, 0, List.of()),
                        queue.remote.resolveRevision(branch)));
    }

    private void submitRequest(BranchRequest request) throws IOException {
        assertThat(submitter.submitBranch(request)).isEqualTo(new SubmissionResult.Accepted(request.id()));
    }

    String submitNewBranch(String branch, String startPoint, Map<String, String> files) throws IOException {
        String commit = queue.remote.createBranch(branch, startPoint, files).commit();
        submitBranch(branch);
        return commit;
    }

    /** Runs git with {@code arguments} in a checkout of {@code startPoint}, and pushes the result as one commit. */
    void pushEdit(String branch, String startPoint, String... arguments) throws IOException {
        queue.remote.getCloneGit().runCommand("fetch", queue.remote.getUrl(), "main");
        queue.remote.checkOutRevision(startPoint);
        if (queue.remote.getCloneGit().runUnchecked("", List.of(arguments)).exitStatus() != 0) {
            queue.remote.getCloneGit().runCommand("reset", "--hard");
        }
        queue.remote.commitAndPush(branch, branch + " " + arguments[0]);
    }

    void buildAndLand(String... ids) throws IOException {
        queue.runBuilds(ids);
        queue.runLander();
    }

    @Override
    public FinalChange findFinalChange(ChangeId id) {
        return queue.history.findChange(id);
    }

    @Override
    public ChangeId findAlias(ChangeId id) {
        return queue.history.findAlias(id);
    }

    @Override
    public List<FinalChange> listRecentFinalChanges(int limit) {
        return List.of();
    }

    @Override
    public Stream<FinalChange> streamLandedChanges() {
        return queue.streamLandedChanges();
    }

    @Override
    public Optional<LandingIntent> findIntent(String tipCommit) {
        return queue.intents.stream()
                .filter(intent -> findsIntents && intent.getTipCommit().equals(tipCommit))
                .findFirst();
    }

    /** Until this call, the fixture behaves like a queue whose event log has lost the intents. */
    void searchIntents() {
        findsIntents = true;
    }

    @Override
    public SubmissionLog.Read readSubmissionLog(SubmissionLog.Entry knownEntry) {
        return queue.machine.getSubmissions(QueueName.DEFAULT).readSubmissionLog(knownEntry);
    }

    @Override
    public void recordMainline() throws GitException {
        new MainlineRecorder(
                        queue, mirror, inspector, queue.options, new FenceGuard(queue, mirror, queue.options, "own"))
                .recordRemoteTip();
    }

    @Override
    public OtherQueues readOtherQueues() {
        return queue.otherQueues;
    }

    @Override
    public boolean hasOpenRollback() {
        return queue.getMainline().getRollbacks().openRollback() != null;
    }

    @Override
    public Set<ChangeId> listRewriteConflicts() {
        return queue.readState(LandingState::readState).rewriteConflicts();
    }

    @Override
    public Optional<Rejection> executeCommand(Command command) {
        return Optional.ofNullable(queue.machine.applyCommand(0, command).rejection());
    }
}
