package io.mergeq.git.ci;

import static com.google.common.base.Preconditions.checkArgument;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.PushRefusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The branches {@code mergeq/build/ID} of the remote. Every push moves the {@link BuildFence} atomically by compare-and-swap.
 *
 * <p>A leader calls {@link #claimFence} first, and again after any exception. No earlier push, its own or a former leader's, can
 * take effect after that, so {@link #listBranches} then shows which runs have been started.
 */
public record BuildBranches(Mirror mirror) {
    /** GitHub Actions drops the workflows beyond 500 in 10 seconds. It also keeps a push's arguments far below the system's limit. */
    public static final int MAX_BRANCHES_PER_PUSH = 500;

    private static final String REF_PREFIX = "refs/heads/" + CiBranch.NAME_PREFIX;
    private static final Pattern BRANCH_LINE = Pattern.compile("([0-9a-f]{40})\t" + REF_PREFIX + "b([1-9]\\d{0,17})");
    private static final Duration PUSH_TIMEOUT = Duration.ofMinutes(10);

    /** Returns the name of the branch of {@code run}, without {@code refs/heads/}. */
    public static String formatBranch(BuildId run) {
        return CiBranch.NAME_PREFIX + run;
    }

    /**
     * Moves the fence to a new value of the leader of {@code term}, or returns empty if a later leader has claimed it.
     *
     * @param ci the state of that leader. If the fence does not tell which of its pushes took effect, all are assumed to have
     */
    public Optional<BuildFence> claimFence(FenceOwner owner, long term, CiLedger ci, long timeS) throws GitException {
        String ref = BuildFence.getRef(mirror);
        String suffix = "\t" + ref;
        String commit = mirror.listRemoteRefs(ref)
                .lines()
                .filter(line -> line.endsWith(suffix))
                .map(line -> line.replace(suffix, ""))
                .findFirst()
                .orElse("");
        Optional<BuildFence> claim =
                BuildFence.createClaim(BuildFence.readFence(mirror, commit), commit, owner, term, ci);
        return claim.isEmpty() ? claim : Optional.of(updateBranches(claim.get(), Map.of(), Set.of(), timeS));
    }

    /** Returns the tip of each run's branch. It omits the branches whose names mergeq cannot have created. */
    public Map<BuildId, String> listBranches() throws GitException {
        Map<BuildId, String> commitsByRun = new HashMap<>();
        mirror.listRemoteRefs(REF_PREFIX)
                .lines()
                .map(BRANCH_LINE::matcher)
                .filter(Matcher::matches)
                .forEach(line -> commitsByRun.put(new BuildId(Long.parseLong(line.group(2))), line.group(1)));
        return commitsByRun;
    }

    /**
     * Creates and deletes branches in one push, and returns the fence for the next. Either all updates take effect or none.
     *
     * @param createdCommits the commit of each new branch. An existing branch is never moved
     * @param deletedRuns the runs whose branches are deleted, if they exist
     * @throws GitException if the remote refuses the push, or its outcome is unknown
     */
    public BuildFence updateBranches(
            BuildFence fence, Map<BuildId, String> createdCommits, Set<BuildId> deletedRuns, long timeS)
            throws GitException {
        int branchCount = createdCommits.size() + deletedRuns.size();
        checkArgument(
                branchCount <= MAX_BRANCHES_PER_PUSH,
                "a push may update %s branches, but createdCommits and deletedRuns have %s",
                MAX_BRANCHES_PER_PUSH,
                branchCount);
        String fenceRef = BuildFence.getRef(mirror);
        BuildFence successor = fence.writeSuccessor(mirror, timeS);
        List<String> arguments = new ArrayList<>(List.of(
                "--atomic",
                "--force-with-lease=" + fenceRef + ":" + fence.commit(),
                successor.commit() + ":" + fenceRef));
        createdCommits.forEach((run, commit) -> {
            arguments.add("--force-with-lease=" + REF_PREFIX + run + ":");
            arguments.add(commit + ":" + REF_PREFIX + run);
        });
        deletedRuns.forEach(run -> arguments.add(":" + REF_PREFIX + run));
        GitResult push = mirror.pushRefs(arguments, PUSH_TIMEOUT, List.of(fenceRef));
        if (push.exitStatus() != 0) {
            throw new GitException("the push of " + fenceRef + " with " + branchCount + " branches failed: "
                    + PushRefusal.describeAtomicPush(push));
        }
        return successor;
    }
}
