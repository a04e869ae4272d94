package io.mergeq.codehost.reconciler;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.CommitFiles;
import io.mergeq.git.GitChange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A repository whose diffs, files and branches a test sets. */
final class InMemoryRepository implements PullRequestRepository {
    final Map<String, String> textsByPath = new HashMap<>();
    final List<String> modifiedPaths = new ArrayList<>();

    /** The paths that the diff against each tip omits. The key of the mainline is "main". */
    final ListMultimap<String, String> unshownPathsByTip = ArrayListMultimap.create();

    final List<CommitFiles.LfsObject> lfsObjects = new ArrayList<>();
    final Map<String, String> landingsByHead = new HashMap<>();
    final List<String> mainlineCommits = new ArrayList<>();
    final List<String> deletedBranches = new ArrayList<>();

    boolean inspected = true;
    boolean reverted;
    boolean copied;
    LandingStatus landingStatus = LandingStatus.CONFIRMED;
    boolean hasSameDiff;
    Instant firstRecordTime = Instant.EPOCH;
    Instant landingTime = Instant.MAX;

    @Override
    public List<String> listUnshownPaths(GitChange change, List<String> targetTips) {
        return targetTips.stream()
                .flatMap(tip -> unshownPathsByTip.get(tip).stream())
                .toList();
    }

    @Override
    public List<String> listUnshownPaths(GitChange change, Instant time) {
        return time.isAfter(Instant.EPOCH) ? List.of() : unshownPathsByTip.get("main");
    }

    @Override
    public boolean hasSameDiff(String approvedCommit, Instant time, String head, String targetTip) {
        return hasSameDiff;
    }

    @Override
    public boolean isRecordedOnlyAfter(Instant time) {
        return firstRecordTime.isAfter(time);
    }

    @Override
    public boolean hasLandedBefore(ChangeId id, Instant time) {
        return landingTime.isBefore(time);
    }

    @Override
    public boolean hasLandedEdits(String head, String landing) {
        return !reverted;
    }

    @Override
    public Optional<String> findLandingOf(String head) {
        return Optional.ofNullable(landingsByHead.get(head));
    }

    @Override
    public boolean isOnMainline(String commit) {
        return mainlineCommits.contains(commit);
    }

    @Override
    public boolean lacksLanding(String hostTip, String landing) {
        return copied;
    }

    @Override
    public LandingStatus readLandingStatus(String hostTip, Verdict.Landed landing) {
        return landingStatus;
    }

    @Override
    public List<String> listOwnPaths(GitChange change) {
        return Stream.concat(modifiedPaths.stream(), unshownPathsByTip.values().stream())
                .toList();
    }

    @Override
    public List<String> listShownPaths(String head, String targetTip) {
        return modifiedPaths;
    }

    @Override
    public String readMainlineFile(List<String> paths) {
        return textsByPath.getOrDefault(paths.get(0), "");
    }

    @Override
    public Set<String> selectFiles(String commit, List<String> paths) {
        return Sets.intersection(Set.copyOf(paths), textsByPath.keySet());
    }

    @Override
    public List<CommitFiles.LfsObject> listLfsObjects(String head) {
        return lfsObjects;
    }

    @Override
    public boolean isMainlineInspected(boolean current) {
        return inspected;
    }

    @Override
    public boolean deleteBranch(String branch, String commit) {
        return deletedBranches.add(branch);
    }
}
