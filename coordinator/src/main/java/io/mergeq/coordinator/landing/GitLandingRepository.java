package io.mergeq.coordinator.landing;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiChecks;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.landing.AtomicPushCheck;
import io.mergeq.git.landing.GitIntentRemote;
import io.mergeq.git.landing.GitRemoteHistory;
import io.mergeq.git.landing.HookCheck;
import io.mergeq.git.landing.IntentOutcome;
import io.mergeq.git.landing.IntentPusher;
import io.mergeq.git.landing.IntentRemote;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.MainlineInspector;
import io.mergeq.git.landing.OutdatedBuilds.BuildBase;
import io.mergeq.git.landing.RemoteHistory;
import io.mergeq.git.landing.RemoteIdentity;
import io.mergeq.git.landing.RemovedLandingCheck;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lands on a real remote, through a mirror. */
public sealed class GitLandingRepository implements LandingRepository permits ShadowLandingRepository {
    private static final Logger LOGGER = LoggerFactory.getLogger(GitLandingRepository.class);

    private final Mirror mirror;
    private final HookCheck hookCheck;
    private final MainlineInspector inspector;
    private final LandingOptions options;
    private final IntentPusher pusher;
    private final JobFile jobFile;
    private final AtomicPushCheck atomicPushes;
    private final RemovedLandingCheck removedLandings;

    GitLandingRepository(Mirror mirror, MainlineInspector inspector, LandingOptions options) {
        this.mirror = mirror;
        this.hookCheck = new HookCheck(mirror, options.commits());
        this.inspector = inspector;
        this.options = options;
        this.jobFile = new JobFile(mirror.getGit(), inspector.getJobTargets(), options.ci());
        this.pusher = new IntentPusher(mirror, options);
        this.atomicPushes = new AtomicPushCheck(mirror);
        this.removedLandings = inspector.createRemovedLandingCheck();
    }

    @Override
    public String fetchMainline() throws GitException {
        return mirror.fetchMainline();
    }

    @Override
    public boolean isMainlineFetched(String commit) throws GitException {
        return mirror.isMainlineAt(commit);
    }

    @Override
    public Optional<IntentRemote> findFencedRemote() {
        return Optional.of(new GitIntentRemote(mirror, options));
    }

    @Override
    public RemoteHistory getHistory() {
        return new GitRemoteHistory(mirror);
    }

    @Override
    public void requireAtomicPushes() throws GitException {
        atomicPushes.requireSupport();
    }

    @Override
    public ApplyResult createCommits(
            String tip, List<Submission> changes, Map<ChangeId, BuildId> groups, long commitTimeS) throws GitException {
        return removedLandings.truncateCommits(
                tip,
                changes,
                inspector.createCommits(
                        tip, changes, commitTimeS, options.commits().withGroups(groups)));
    }

    @Override
    public List<AcceptedBranch> rebaseChanges(String tip, List<Submission> containers, List<Submission> undecided)
            throws GitException {
        return inspector.rebaseChanges(tip, containers, undecided, options.commits());
    }

    @Override
    public int countCoveredCommits(String tip, List<String> commits, List<Submission> changes) throws GitException {
        return inspector.countCoveredCommits(tip, commits, changes);
    }

    @Override
    public Optional<Set<ChangeId>> findOutdatedChanges(String commit, Submission change, List<BuildBase> builds)
            throws GitException {
        return inspector.findOutdatedChanges(commit, change, builds);
    }

    @Override
    public Map<ChangeId, String> findGraphErrors(String tip, List<String> commits, List<Submission> changes)
            throws GitException {
        return inspector.findGraphErrors(tip, commits, changes);
    }

    @Override
    public CiChecks getCiChecks() {
        return options.getCiChecks();
    }

    @Override
    public List<RequiredJob> readJobs(String commit) throws GitException {
        return jobFile.readJobs(commit);
    }

    @Override
    public void validateJobs(String commit) throws GitException {
        jobFile.validateJobs(commit);
    }

    @Override
    public int countCommitsBeforeJobEdit(String tip, List<String> commits) throws GitException {
        return jobFile.countCommitsBeforeEdit(tip, commits);
    }

    @Override
    public IntentOutcome finishIntent(LandingIntent intent, List<Submission> changes) throws GitException {
        IntentOutcome outcome = pusher.finishIntent(intent, changes);
        if (outcome.kind() == IntentOutcome.Kind.LANDED) {
            mirror.recordMainline(intent.getTipCommit());
        }
        return outcome;
    }

    @Override
    public boolean canCreateCommit(String tip, List<Submission> otherChanges, long commitTimeS) throws GitException {
        mirror.fetchMainline();
        if (otherChanges.isEmpty()) {
            hookCheck.writeProbe(tip, commitTimeS);
            return true;
        }
        return !createProbes(tip, otherChanges, commitTimeS).isEmpty();
    }

    @Override
    public boolean isDeclinedUnlike(LandingIntent intent, List<Submission> otherChanges) throws GitException {
        List<String> probes = createProbes(intent.baseCommit(), otherChanges, intent.commitTimeS());
        return !probes.isEmpty()
                && hookCheck.isDeclinedUnlike(intent, pusher.readRefs().branchRef(), probes);
    }

    @Override
    public boolean suggestsScannerOutage(LandingIntent intent, List<Submission> otherChanges) throws GitException {
        return hookCheck.suggestsScannerOutage(
                intent,
                pusher.readRefs().branchRef(),
                createProbes(intent.baseCommit(), otherChanges, intent.commitTimeS()));
    }

    @Override
    public Optional<ChangeId> findDeclinedMember(LandingIntent intent, List<Submission> changes) throws GitException {
        return hookCheck
                .findDeclinedIndex(
                        intent,
                        pusher.readRefs().branchRef(),
                        index -> createProbes(intent.baseCommit(), List.of(changes.get(index)), intent.commitTimeS()))
                .stream()
                .mapToObj(index -> changes.get(index).spec().id())
                .findFirst();
    }

    /** Returns the commit on {@code tip} of each of {@code changes} that has one. */
    private List<String> createProbes(String tip, List<Submission> changes, long commitTimeS) {
        List<String> probes = new ArrayList<>();
        for (Submission change : changes) {
            try {
                List<String> commits = createCommits(tip, List.of(change), Map.of(), commitTimeS)
                        .commits();
                countCoveredCommits(tip, commits, List.of(change));
                findGraphErrors(tip, commits, List.of(change));
                countCommitsBeforeJobEdit(tip, commits);
                probes.addAll(commits);
            } catch (GitException | RuntimeException e) {
                LOGGER.debug("Change {} is no probe", change.spec().id(), e);
            }
        }
        return probes;
    }

    @Override
    public IntentOutcome abandonIntent(LandingIntent intent, String reason) throws GitException {
        return pusher.abandonIntent(intent, reason);
    }

    @Override
    public UpdateFactory inspectUpdate(String oldCommit, String tip, List<Submission> submissions) throws GitException {
        MainlineInspector.Inspection inspection =
                inspector.inspectUpdate(oldCommit, tip, submissions, options.commits());
        return new UpdateFactory() {
            @Override
            public MainlineUpdate createUpdate(List<Submission> undecided, Set<ChangeId> rewriteConflicts)
                    throws GitException {
                return inspection.createUpdate(undecided, rewriteConflicts);
            }

            @Override
            public List<AcceptedBranch> rebaseChanges(List<Submission> undecided) throws GitException {
                return inspection.rebaseChanges(undecided);
            }
        };
    }

    @Override
    public void recordMove(String oldCommit, String tip, boolean isUnseen) throws GitException {
        MoveRecords records = new MoveRecords(mirror);
        records.recordRemovedCommits(oldCommit, tip);
        if (isUnseen) {
            records.recordUnseenCommits(oldCommit, tip);
        }
    }

    @Override
    public void requireSameRepository(String oldCommit, String tip) throws GitException {
        RemoteIdentity.requireSameRepository(mirror, options.fenceRef(), oldCommit, tip);
    }
}
