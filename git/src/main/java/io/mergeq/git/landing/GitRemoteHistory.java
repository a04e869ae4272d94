package io.mergeq.git.landing;

import com.google.common.collect.ImmutableSet;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.history.CommitReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Reads the history of a real remote, through a mirror. */
public record GitRemoteHistory(Mirror mirror) implements RemoteHistory {

    /** How many of the newest commits of the remote are searched for landings. */
    private static final int MAX_COMMIT_COUNT = 10_000;

    /** A rewrite of the whole history keeps no commit id, so the search ends after this many landings that it has kept. */
    private static final int MAX_REWRITTEN_COUNT = 1_000;

    @Override
    public boolean tryFetchCommit(String commit) throws GitException {
        return mirror.tryFetchCommits(List.of(commit));
    }

    @Override
    public boolean reachesCommit(String tip, String commit) throws GitException {
        return RemoteIdentity.reachesCommit(mirror, tip, commit);
    }

    @Override
    public boolean sharesHistory(String tip, String commit) throws GitException {
        return RemoteIdentity.sharesHistory(mirror, commit, tip);
    }

    @Override
    public boolean containsAnyBase(String tip, Stream<FinalChange> landings) throws GitException {
        Set<String> commits = listCommits("--max-count=" + MAX_COMMIT_COUNT, tip);
        return landings.limit(MAX_COMMIT_COUNT)
                .flatMap(landing -> GitChange.fromPayload(landing.payload()).baseCommits().stream())
                .anyMatch(commits::contains);
    }

    /** It starts from the queue's landings, because a new leader may never have fetched {@code oldCommit}. */
    @Override
    public List<ChangeOutcome> findLostLandings(String oldCommit, String tip, Iterable<ChangeOutcome> landings)
            throws GitException {
        Set<String> keptCommits = listCommits("--max-count=" + MAX_COMMIT_COUNT, tip);
        Set<ChangeId> keptIds = new HashSet<>();
        new CommitReader(mirror.getGit())
                .readCommits(
                        keptCommits,
                        List.of("%B"),
                        row -> Optional.ofNullable(SquashedMessage.findChangeId(row.get(0)))
                                .ifPresent(keptIds::add));
        // An earlier force-push may have removed some of the landings.
        Optional<Set<String>> removedCommits =
                tryFetchCommit(oldCommit) ? Optional.of(listCommits(tip + ".." + oldCommit)) : Optional.empty();
        List<ChangeOutcome> lostLandings = new ArrayList<>();
        int rewrittenCount = 0;
        for (ChangeOutcome landing : landings) {
            String commit = ((Verdict.Landed) landing.verdict()).commit();
            if (commit == null
                    || keptCommits.contains(commit)
                    || rewrittenCount == MAX_REWRITTEN_COUNT
                    || (keptIds.isEmpty() && reachesCommit(tip, commit))) {
                break;
            }
            if (keptIds.contains(landing.spec().id())) {
                rewrittenCount++;
            } else if (removedCommits.map(commits -> commits.contains(commit)).orElse(true)) {
                lostLandings.add(landing);
            }
        }
        return lostLandings;
    }

    @Override
    public String publishCommit(String commit) throws GitException {
        String ref = mirror.getRefs().getOwnRef("lost");
        mirror.pushRefs(List.of("+" + commit + ":" + ref), GitIntentRemote.PUSH_TIMEOUT)
                .requireSuccess();
        return ref;
    }

    private Set<String> listCommits(String... arguments) throws GitException {
        List<String> command = new ArrayList<>(List.of("rev-list"));
        command.addAll(List.of(arguments));
        return ImmutableSet.copyOf(CommitReader.splitIds(
                mirror.getGit().runUnchecked("", command).requireSuccess().output()));
    }
}
