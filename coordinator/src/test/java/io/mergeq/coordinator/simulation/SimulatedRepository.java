package io.mergeq.coordinator.simulation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.mergeq.coordinator.landing.LandingRepository;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.GitException;
import io.mergeq.git.landing.Fence;
import io.mergeq.git.landing.IntentOutcome;
import io.mergeq.git.landing.IntentPusher;
import io.mergeq.git.landing.IntentRemote;
import io.mergeq.git.landing.RemoteHistory;
import io.mergeq.git.landing.RemoteRefs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One coordinator's access to the {@link SimulatedRemote}, over the network and through the production {@link IntentPusher}. */
final class SimulatedRepository implements LandingRepository, IntentRemote, RemoteHistory {
    private final SimulatedCluster cluster;
    private final SimulatedRemote remote;
    private final SimulatedProcess process;
    private final Coroutine coroutine;
    private final IntentPusher pusher = new IntentPusher(this);

    SimulatedRepository(SimulatedCluster cluster, QueueName queue, SimulatedProcess process, Coroutine coroutine) {
        this.cluster = cluster;
        this.remote = cluster.remotes.get(queue);
        this.process = process;
        this.coroutine = coroutine;
    }

    @Override
    public String fetchMainline() throws GitException {
        return readRefs().tip();
    }

    @Override
    public Optional<IntentRemote> findFencedRemote() {
        return Optional.of(this);
    }

    @Override
    public RemoteHistory getHistory() {
        return this;
    }

    /** Every coordinator has every commit. */
    @Override
    public boolean tryFetchCommit(String commit) {
        return true;
    }

    @Override
    public boolean reachesCommit(String tip, String commit) {
        return remote.reachesCommit(tip, commit);
    }

    @Override
    public boolean sharesHistory(String tip, String commit) {
        return true;
    }

    @Override
    public List<ChangeOutcome> findLostLandings(String oldCommit, String tip, Iterable<ChangeOutcome> landings) {
        List<String> lostIds = Lists.transform(remote.listExclusiveCommits(oldCommit, tip), SimulatedRemote.Commit::id);
        return Streams.stream(landings)
                .filter(landing -> lostIds.contains(((Verdict.Landed) landing.verdict()).commit()))
                .toList();
    }

    /** The operator accepts the loss of a diverged mainline instead. */
    @Override
    public String publishCommit(String commit) {
        return "refs/mergeq/lost";
    }

    /** The value of a simulated fence is its message. */
    @Override
    public Fence readFence(String commit) {
        return Fence.parseMessage(commit, commit);
    }

    @Override
    public boolean isFenceOutdated(RemoteRefs refs) throws GitException {
        return !readRefs(remote::getRefs).fence().equals(refs.fence());
    }

    @Override
    public boolean isTipOutdated(RemoteRefs refs) throws GitException {
        return !readRefs(remote::getRefs).tip().equals(refs.tip());
    }

    @Override
    public ApplyResult createCommits(
            String tip, List<Submission> changes, Map<ChangeId, BuildId> groups, long commitTimeS) {
        List<String> commits = new ArrayList<>();
        for (Submission change : changes) {
            commits.add(remote.createCommit(
                    Iterables.getLast(commits, tip),
                    change.spec().id(),
                    change.spec().targets(),
                    commitTimeS));
        }
        return new ApplyResult(Iterables.getLast(commits, tip), commits, Set.of(), null);
    }

    @Override
    public int countCoveredCommits(String tip, List<String> commits, List<Submission> changes) {
        return commits.size();
    }

    @Override
    public Map<ChangeId, String> findGraphErrors(String tip, List<String> commits, List<Submission> changes) {
        return Map.of();
    }

    @Override
    public List<RequiredJob> readJobs(String commit) {
        return cluster.jobs == null ? List.of() : cluster.jobs.readJobs(commit);
    }

    /** Simulated jobs are always valid. */
    @Override
    public void validateJobs(String commit) {}

    @Override
    public int countCommitsBeforeJobEdit(String tip, List<String> commits) {
        return (int) commits.stream()
                .map(this::readJobs)
                .takeWhile(readJobs(tip)::equals)
                .count();
    }

    @Override
    public IntentOutcome finishIntent(LandingIntent intent, List<Submission> changes) throws GitException {
        return pusher.finishIntent(intent, changes);
    }

    @Override
    public IntentOutcome abandonIntent(LandingIntent intent, String reason) throws GitException {
        return pusher.abandonIntent(intent, reason);
    }

    @Override
    public UpdateFactory inspectUpdate(String oldCommit, String tip, List<Submission> submissions) {
        return (current, rewriteConflicts) -> {
            List<SimulatedRemote.Commit> commits = remote.listExclusiveCommits(tip, oldCommit);
            List<SimulatedRemote.Commit> removedCommits = remote.listExclusiveCommits(oldCommit, tip);
            List<String> targets = Stream.concat(commits.stream(), removedCommits.stream())
                    .flatMap(commit -> commit.targets().stream())
                    .distinct()
                    .sorted()
                    .toList();
            List<LandingIntent.Member> landedChanges = commits.stream()
                    .filter(commit -> commit.change() != null)
                    .map(commit -> new LandingIntent.Member(commit.change(), commit.id()))
                    .toList();
            return new MainlineUpdate(
                    oldCommit, tip, !removedCommits.isEmpty(), targets, false, landedChanges, List.of());
        };
    }

    @Override
    public void requireSameRepository(String oldCommit, String tip) {
        // There is only one repository.
    }

    @Override
    public RemoteRefs readRefs() throws GitException {
        return readRefs(remote::readRefs);
    }

    @Override
    public RemoteRefs readRefsWithOptionalMainline() throws GitException {
        return readRefs();
    }

    @Override
    public boolean containsCommit(RemoteRefs refs, String commit) {
        return remote.reachesCommit(refs.tip(), commit);
    }

    private RemoteRefs readRefs(Supplier<RemoteRefs> server) throws GitException {
        return callRemote(() -> CompletableFuture.completedFuture(server.get()))
                .orElseThrow(() -> new GitException("timeout"));
    }

    @Override
    public boolean reproduceCommits(LandingIntent intent, List<Submission> changes) {
        return createCommits(intent.baseCommit(), changes, intent.getGroups(), intent.commitTimeS())
                .tip()
                .equals(intent.getTipCommit());
    }

    @Override
    public Optional<FailedPush> pushLanding(LandingIntent intent, String branchRef) {
        IntentOutcome.Kind kind = sendPush(() -> remote.landIntent(intent, Fence.formatLanding(intent)))
                .orElse(IntentOutcome.Kind.REMOTE_ERROR);
        return kind == IntentOutcome.Kind.LANDED
                ? Optional.empty()
                : Optional.of(() -> new IntentOutcome(kind, "the push failed"));
    }

    @Override
    public void pushAbandonment(LandingIntent intent) throws GitException {
        if (!sendPush(() -> remote.abandonIntent(intent, Fence.formatAbandonment(intent)))
                .orElse(false)) {
            throw new GitException("the push of the fence failed");
        }
    }

    @Override
    public boolean isLandingFence(LandingIntent intent, String fence) {
        return fence.equals(Fence.formatLanding(intent));
    }

    private <T> Optional<T> sendPush(Supplier<T> push) {
        return callRemote(() -> {
            cluster.pushListener.run();
            return remote.receivePush(push);
        });
    }

    /** Returns empty after a timeout. */
    private <T> Optional<T> callRemote(Supplier<CompletableFuture<T>> handler) {
        return coroutine.awaitResult(cluster.network
                .callServer(process, remote.process, handler)
                .handle((result, error) -> Optional.ofNullable(result)));
    }
}
