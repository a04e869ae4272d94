package io.mergeq.git.ci;

import io.mergeq.core.model.CiLedger;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.FenceOwner;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A value of a queue's fence of builds: a commit without files or parents that names the leader that wrote it.
 *
 * @param term the Raft term of that leader
 * @param pushNumber no branch with a higher {@link CiBranch#pushNumber} has been pushed
 * @param commit is empty if the ref does not exist
 */
public record BuildFence(FenceOwner owner, long term, long pushNumber, String commit) {
    private static final Pattern MESSAGE = Pattern.compile(
            "Builds of (?<lineage>\\S+) in epoch (?<epoch>\\d{1,18}) and term (?<term>\\d{1,18})\n\nPush: (?<number>\\d{1,18})\n");

    /** The ref is no branch, so its updates start no CI run. It is not the fence of landings, so neither push waits for the other. */
    public static String getRef(Mirror mirror) {
        return mirror.getRefs().getOwnRef("build-fence");
    }

    /** Returns nothing if {@code commit} is empty, or no leader has written it. */
    static Optional<BuildFence> readFence(Mirror mirror, String commit) throws GitException {
        if (commit.isEmpty()) {
            return Optional.empty();
        }
        mirror.fetchFences(List.of(commit));
        Matcher fields = MESSAGE.matcher(
                mirror.getGit().runCommand("log", "-1", "--format=%B", commit).output());
        return fields.lookingAt()
                ? Optional.of(new BuildFence(
                        new FenceOwner(fields.group("lineage"), Long.parseLong(fields.group("epoch"))),
                        Long.parseLong(fields.group("term")),
                        Long.parseLong(fields.group("number")),
                        commit))
                : Optional.empty();
    }

    /**
     * Returns the value with which the leader of {@code term} replaces {@code commit}, or nothing if a later leader has written that.
     *
     * @param replaced the result of {@link #readFence} for {@code commit}
     */
    public static Optional<BuildFence> createClaim(
            Optional<BuildFence> replaced, String commit, FenceOwner owner, long term, CiLedger ci) {
        if (replaced.filter(fence -> fence.supersedesLeader(owner, term)).isPresent()) {
            return Optional.empty();
        }
        // Before the adoption, the fence can be that of a removed queue with the same branch.
        long pushNumber = replaced.filter(fence -> fence.owner.equals(owner) && ci.adoption() == CiLedger.Adoption.DONE)
                // A restore of the remote moves the fence back, and may have lost an unconfirmed push too.
                .map(BuildFence::pushNumber)
                .filter(number -> number >= ci.confirmedPushNumber())
                .orElse(ci.pushCount());
        return Optional.of(new BuildFence(owner, term, pushNumber, commit));
    }

    public BuildFence withPushNumber(long number) {
        return new BuildFence(owner, term, number, commit);
    }

    /** Returns a value that the ref has never had. Git does not send an unchanged ref, so the remote would not compare it. */
    BuildFence writeSuccessor(Mirror mirror, long timeS) throws GitException {
        CommitWriter writer = new CommitWriter(mirror);
        String message = "Builds of " + owner.lineage() + " in epoch " + owner.epoch() + " and term " + term
                + "\n\nPush: " + pushNumber + "\nNonce: " + UUID.randomUUID() + "\n";
        return new BuildFence(
                owner,
                term,
                pushNumber,
                writer.writeInternalCommit(writer.writeEmptyTree(), List.of(), timeS, message));
    }

    private boolean supersedesLeader(FenceOwner otherOwner, long otherTerm) {
        return owner.lineage().equals(otherOwner.lineage())
                && (owner.epoch() == otherOwner.epoch() ? term > otherTerm : owner.epoch() > otherOwner.epoch());
    }
}
