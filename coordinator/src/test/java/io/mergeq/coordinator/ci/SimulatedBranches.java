package io.mergeq.coordinator.ci;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.GitException;
import io.mergeq.git.ci.BuildCommit;
import io.mergeq.git.ci.BuildFence;
import io.mergeq.git.landing.FenceOwner;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The branches and the fence on a remote. A push can be refused, lose its reply, or take effect long after its error. */
final class SimulatedBranches {
    private final CiEnvironment environment;
    private final SimulatedCi ci;
    private final Predicate<BuildRequest> isDefective;
    private final Map<BuildId, CiBranch> branches = new TreeMap<>(Comparator.comparingLong(BuildId::value));
    private final Map<String, CiBranch> branchesByCommit = new HashMap<>();
    private final Map<String, BuildCommit.PushedBranch> foreignBranchesByCommit = new HashMap<>();
    private final Set<String> defectiveCommits = new HashSet<>();
    private final Set<BuildId> pushedIds = new HashSet<>();
    private Optional<BuildFence> fence = Optional.empty();
    private int commitCount;

    /** Whether a hook refuses the branches whose trees are defective. */
    boolean refusesDefects;

    boolean refusesDeletions;

    /** Runs after a push of branches has taken effect, whose reply is then lost. */
    @Nullable
    Runnable lostReplyAction;

    SimulatedBranches(CiEnvironment environment, SimulatedCi ci, Predicate<BuildRequest> isDefective) {
        this.environment = environment;
        this.ci = ci;
        this.isDefective = isDefective;
    }

    Set<BuildId> getBranchIds() {
        return branches.keySet();
    }

    /** Returns an action that restores the current refs, as after a restore of the git server. */
    Runnable createBackup() {
        Map<BuildId, CiBranch> savedBranches = Map.copyOf(branches);
        Optional<BuildFence> savedFence = fence;
        return () -> {
            branches.clear();
            branches.putAll(savedBranches);
            fence = savedFence;
        };
    }

    /** Adds the branch of an ended run of {@code queue}, in the cluster of {@code lineage}. */
    void addForeignBranch(BuildId id, String queue, String lineage) {
        CiBranch branch = new CiBranch(id, createCommit(), SimulatedCi.CHECKS, 0, 0);
        branches.put(id, branch);
        foreignBranchesByCommit.put(branch.commit(), new BuildCommit.PushedBranch(queue, lineage, branch));
    }

    /** Deletes a branch, as any writer can on Gitea. */
    void deleteNewestBranch() {
        Streams.findLast(branches.keySet().stream()).ifPresent(branches::remove);
    }

    /** Returns the access of the leader of {@code term}. */
    BranchRemote openRemote(long term) {
        return new BranchRemote() {
            @Override
            public Preparation prepareBranch(BuildRequest request) throws GitException {
                environment.delayCaller();
                if (environment.injectFault(50)) {
                    return new Refused(BuildReport.of(BuildResult.CANCELLED));
                }
                CiBranch branch =
                        new CiBranch(request.id(), createCommit(), request.job().checks(), 0, 0);
                branchesByCommit.put(branch.commit(), branch);
                if (isDefective.test(request)) {
                    defectiveCommits.add(branch.commit());
                }
                return new Prepared(branch);
            }

            @Override
            public Optional<BuildFence> claimFence(long epoch, CiLedger ledger) throws GitException {
                connectToRemote();
                Optional<BuildFence> claim =
                        BuildFence.createClaim(fence, getFenceCommit(), new FenceOwner("lineage", epoch), term, ledger);
                return claim.isEmpty() ? claim : Optional.of(updateBranches(claim.get(), Map.of(), Set.of()));
            }

            @Override
            public Map<BuildId, String> listBranches() throws GitException {
                connectToRemote();
                return Map.copyOf(Maps.transformValues(branches, CiBranch::commit));
            }

            @Override
            public List<BuildCommit.PushedBranch> readBranches(Map<BuildId, String> tips) {
                environment.delayCaller();
                return tips.values().stream()
                        .map(commit -> foreignBranchesByCommit.getOrDefault(
                                commit,
                                new BuildCommit.PushedBranch(
                                        QueueName.DEFAULT.value(), "lineage", branchesByCommit.get(commit))))
                        .toList();
            }

            @Override
            public boolean isOfOwnCluster(BuildCommit.PushedBranch branch) {
                return branch.lineage().equals("lineage");
            }

            @Override
            public BuildFence updateBranches(
                    BuildFence expected, Map<BuildId, String> createdCommits, Set<BuildId> deletedIds)
                    throws GitException {
                connectToRemote();
                if ((refusesDeletions && !deletedIds.isEmpty())
                        || (refusesDefects && createdCommits.values().stream().anyMatch(defectiveCommits::contains))) {
                    throw new GitException("hook declined");
                }
                BuildFence successor = new BuildFence(expected.owner(), term, expected.pushNumber(), createCommit());
                if (environment.injectFault(10)) {
                    environment.loop.scheduleTask(
                            environment.drawDelayMs(environment.random.nextBoolean() ? 300 : 20_000),
                            () -> applyPush(expected, successor, createdCommits, deletedIds));
                    throw new GitException("the push timed out");
                } else if (!applyPush(expected, successor, createdCommits, deletedIds)) {
                    throw new GitException("stale info");
                }
                if (!createdCommits.isEmpty() && lostReplyAction != null) {
                    lostReplyAction.run();
                    throw new GitException("the server has failed");
                } else if (!createdCommits.isEmpty() && environment.injectFault(15)) {
                    throw new GitException("the reply was lost");
                }
                environment.delayCaller();
                return successor;
            }
        };
    }

    private boolean applyPush(
            BuildFence expected, BuildFence successor, Map<BuildId, String> createdCommits, Set<BuildId> deletedIds) {
        if (!expected.commit().equals(getFenceCommit())) {
            return false;
        }
        fence = Optional.of(successor);
        createdCommits.forEach((id, commit) -> {
            assertThat(pushedIds.add(id)).as("P6: run %s is pushed once", id).isTrue();
            branches.put(id, branchesByCommit.get(commit));
            ci.observePush(commit, defectiveCommits.contains(commit));
        });
        for (BuildId id : deletedIds) {
            CiBranch branch = branches.remove(id);
            assertThat(!environment.checksBudget
                            || branch == null
                            || !ci.listOpenCommits().contains(branch.commit()))
                    .as("P3: branch %s outlasts its run", id)
                    .isTrue();
        }
        return true;
    }

    private void connectToRemote() throws GitException {
        environment.sendRequest();
        if (environment.isHostDown()) {
            throw new GitException("the remote is down");
        }
    }

    private String getFenceCommit() {
        return fence.map(BuildFence::commit).orElse("");
    }

    private String createCommit() {
        return "%040x".formatted(++commitCount);
    }
}
