package io.mergeq.coordinator.landing;

import com.google.common.base.Strings;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.GitException;
import io.mergeq.git.GitTask;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.IntentOutcome;
import io.mergeq.git.landing.IntentRemote;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.submission.MainlineMerge;
import io.mergeq.git.targets.DiffAnalysis;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Lands each change as the commit that the host has already made of it, and pushes nothing. */
public final class ShadowLandingRepository extends GitLandingRepository {
    private final Mirror mirror;
    private final GitTask<String> mainlineSource;

    /** {@code mainlineSource} returns the commit at which the queue's mainline should be. */
    public ShadowLandingRepository(
            Mirror mirror, MainlineInspector inspector, long ciRevision, GitTask<String> mainlineSource) {
        super(mirror, inspector, LandingOptions.DEFAULT.withCiRevision(ciRevision));
        this.mirror = mirror;
        this.mainlineSource = mainlineSource;
    }

    @Override
    public String fetchMainline() throws GitException {
        return mainlineSource.run();
    }

    @Override
    public Optional<IntentRemote> findFencedRemote() {
        return Optional.empty();
    }

    @Override
    public ApplyResult createCommits(
            String tip, List<Submission> changes, Map<ChangeId, BuildId> groups, long commitTimeS) {
        String commit = MainlineMerge.fromSubmission(changes.get(0))
                .filter(merge -> merge.baseCommit().equals(tip))
                .orElseThrow(() -> new IllegalStateException("the next merge does not start at " + tip))
                .commit();
        return new ApplyResult(commit, List.of(commit), Set.of(), null);
    }

    /** A merge's targets and its graph error were computed from the same diff that lands. */
    @Override
    public int countCoveredCommits(String tip, List<String> commits, List<Submission> changes) {
        return commits.size();
    }

    @Override
    public Map<ChangeId, String> findGraphErrors(String tip, List<String> commits, List<Submission> changes) {
        AcceptedBranch merge = AcceptedBranch.fromSubmission(changes.get(0));
        String reason = Strings.nullToEmpty(merge.analysis().allTargetsReason());
        return reason.startsWith(DiffAnalysis.GRAPH_ERROR_PREFIX) ? Map.of(merge.getId(), reason) : Map.of();
    }

    /** A merge may consist of several commits, any of which can edit the file. */
    @Override
    public int countCommitsBeforeJobEdit(String tip, List<String> commits) throws GitException {
        String editedPaths = mirror.getGit()
                .runCommand("diff-tree", "--name-only", "-r", tip, commits.get(0), "--", JobFile.PATH)
                .output();
        return editedPaths.isEmpty() ? 1 : 0;
    }

    @Override
    public IntentOutcome finishIntent(LandingIntent intent, List<Submission> changes) {
        return new IntentOutcome(IntentOutcome.Kind.LANDED, "");
    }

    @Override
    public void recordMove(String oldCommit, String tip, boolean isUnseen) {}

    /** Only the next merge has a commit, so no other change is evidence. */
    @Override
    public boolean canCreateCommit(String tip, List<Submission> otherChanges, long commitTimeS) {
        return false;
    }

    /** An intent from before shadow mode may have been pushed. */
    @Override
    public IntentOutcome abandonIntent(LandingIntent intent, String reason) throws GitException {
        mirror.fetchMainline();
        return mirror.isOnMainline(intent.getTipCommit())
                ? new IntentOutcome(IntentOutcome.Kind.LANDED, "")
                : new IntentOutcome(IntentOutcome.Kind.ABANDONED, reason);
    }
}
