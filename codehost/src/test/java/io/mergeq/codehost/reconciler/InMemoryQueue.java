package io.mergeq.codehost.reconciler;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.mergeq.codehost.reconciler.PullRequestQueue.Phase;
import io.mergeq.codehost.reconciler.PullRequestQueue.Progress;
import io.mergeq.codehost.reconciler.PullRequestQueue.UrgencyControl;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitChange;
import io.mergeq.git.PullRequestOrigin;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A queue whose verdicts a test decides. */
final class InMemoryQueue implements PullRequestQueue {
    final List<Attempt> attempts = new ArrayList<>();
    CompletableFuture<Void> analysis = CompletableFuture.completedFuture(null);
    final Map<ChangeId, QueueEntry> entriesById = new LinkedHashMap<>();

    /** The commits that each later submission holds besides its head. */
    final List<String> intermediateCommits = new ArrayList<>();

    final ListMultimap<ChangeId, UrgencyControl> urgencyControls = ArrayListMultimap.create();
    Progress progress = new Progress(Phase.ADVANCING, "1 build is running.", "No action is needed.");
    final List<ChangeId> confirmedIds = new ArrayList<>();
    String buildLog = "";
    List<FailedTest> failedTests = List.of();
    Optional<String> failedRunUrl = Optional.empty();
    final InMemoryRepository repository = new InMemoryRepository();

    final Set<String> queueBranches = new HashSet<>();
    String refusal;

    @Override
    public PullRequestRepository getRepository() {
        return repository;
    }

    static GitChange createChange(String commit) {
        return new GitChange("branch", commit, List.of("0".repeat(40)));
    }

    void resolveChange(ChangeId id, Verdict verdict) {
        entriesById.compute(
                id,
                (unused, entry) ->
                        new QueueEntry(id, entry.change(), entry.ownCommits(), null, entry.origin(), verdict));
    }

    @Override
    public boolean isQueueBranch(String branch) {
        return queueBranches.contains(branch);
    }

    @Override
    public Optional<QueueEntry> findEntry(ChangeId id) {
        return Optional.ofNullable(entriesById.get(id));
    }

    @Override
    public List<QueueEntry> listPendingEntries() {
        return entriesById.values().stream().filter(QueueEntry::isPending).toList();
    }

    @Override
    public List<QueueEntry> listRecentFinalEntries(int limit) {
        return entriesById.values().stream().filter(entry -> !entry.isPending()).toList();
    }

    @Override
    public Map<ChangeId, Progress> readProgress(Set<ChangeId> ids) {
        return Maps.toMap(Sets.filter(ids, id -> entriesById.get(id).isPending()), id -> progress);
    }

    @Override
    public Optional<Instant> estimateLandTime(ChangeId id) {
        return Optional.of(Instant.parse("2130-01-01T10:02:00Z"));
    }

    @Override
    public String readBuildLog(BuildId build) {
        return buildLog;
    }

    @Override
    public List<FailedTest> listFailedTests(ChangeId id) {
        return failedTests;
    }

    @Override
    public Optional<String> findFailedRunUrl(ChangeId id) {
        return failedRunUrl;
    }

    @Override
    public String describeNextStep(ChangeId id) {
        return "The author should act.";
    }

    @Override
    public List<UrgencyControl> listUrgencyControls(ChangeId id) {
        return List.copyOf(Lists.reverse(urgencyControls.get(id)));
    }

    @Override
    public void applyUrgencyControl(ChangeId id, UrgencyControl control) {
        urgencyControls.put(id, control);
    }

    @Override
    public Answer submitEntry(
            Attempt attempt,
            String commit,
            PullRequestOrigin origin,
            String submitter,
            String message,
            Function<QueueEntry, Optional<String>> check) {
        attempts.add(attempt);
        if (refusal != null) {
            return new Answer.Refused(refusal);
        }
        if (!analysis.isDone()) {
            attempt.progress().getTicket().setAwaitedRun(analysis, () -> {});
            return new Answer.Analyzing();
        }
        ChangeId id = attempt.id();
        List<String> ownCommits = new ArrayList<>(intermediateCommits);
        ownCommits.add(commit);
        QueueEntry entry = new QueueEntry(id, createChange(commit), ownCommits, null, origin, null);
        Optional<String> reason = check.apply(entry);
        if (reason.isPresent()) {
            return new Answer.Refused(reason.get());
        }
        entriesById.putIfAbsent(id, entry);
        return new Answer.Accepted();
    }

    @Override
    public void confirmChange(ChangeId id, String actor) {
        confirmedIds.add(id);
    }

    @Override
    public boolean cancelChange(ChangeId id, String actor) {
        boolean pending = findEntry(id).filter(QueueEntry::isPending).isPresent();
        if (pending) {
            resolveChange(id, new Verdict.Cancelled(actor));
        }
        return pending;
    }
}
