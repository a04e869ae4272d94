package io.mergeq.git.submission;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.history.BranchRepair;
import io.mergeq.git.history.CommitReader;
import io.mergeq.git.history.UnclearContentException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A merge commit adds a branch's messages to the mainline, where their {@code Mergeq-} trailers would count. This accepts only those
 * that a cherry-pick has copied from a landing, because they state nothing that the mainline does not.
 */
record TrailerCheck(Mirror mirror, SubmissionQueue queue, MainlineChangeIds mainlineIds) {
    /** Returns the refusal of {@code branch}, if it has any other such trailer. */
    Optional<UnclearContentException> findRefusal(FetchedBranch branch) throws GitException {
        String commits = mirror.getGit()
                .runCommand(
                        "rev-list",
                        "-i",
                        "-E",
                        "--grep=" + SquashedMessage.RESERVED_TRAILER_REGEX,
                        branch.mainlineCommit() + ".." + branch.tip().id())
                .output();
        List<String> forgedCommits = new ArrayList<>();
        new CommitReader(mirror.getGit()).readCommits(CommitReader.splitIds(commits), List.of("%H", "%B"), row -> {
            if (forgedCommits.isEmpty() && !isCopy(row.get(1), branch.mainlineCommit())) {
                forgedCommits.add(row.get(0));
            }
        });
        return forgedCommits.stream()
                .findFirst()
                .map(commit -> new UnclearContentException(
                        "has a Mergeq- trailer in the message of commit " + commit
                                + " that no landed commit of the mainline has",
                        "git filter-branch --force --msg-filter 'sed /^[Mm][Ee][Rr][Gg][Ee][Qq]-/d' -- HEAD --not "
                                + BranchRepair.formatId(branch.mainlineCommit())));
    }

    private boolean isCopy(String message, String tip) throws GitException {
        List<String> trailers = SquashedMessage.listReservedTrailers(message);
        Set<String> landedTrailers = new HashSet<>();
        for (String trailer : trailers) {
            ChangeId id = SquashedMessage.findChangeId(trailer);
            if (id != null) {
                findLandedMessage(id, tip)
                        .ifPresent(text -> landedTrailers.addAll(SquashedMessage.listReservedTrailers(text)));
            }
        }
        return landedTrailers.containsAll(trailers);
    }

    /** The queue's record avoids a search of the mainline's history. */
    private Optional<String> findLandedMessage(ChangeId id, String tip) throws GitException {
        FinalChange change = queue.findFinalChange(id);
        String commit =
                change != null && change.outcome().verdict() instanceof Verdict.Landed landed ? landed.commit() : null;
        return commit != null && mirror.containsCommits(List.of(commit)) && mirror.isAncestor(commit, tip)
                ? Optional.of(mirror.getGit()
                        .runCommand("log", "-1", "--format=%B", commit)
                        .output())
                : mainlineIds.findMessage(tip, id);
    }
}
