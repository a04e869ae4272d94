package io.mergeq.core.builds;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.TargetPass;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the {@link BuildRequest} of a run whose build has not finished. */
@Internal
public final class BuildRequestFactory {
    private final QueueState state;

    public BuildRequestFactory(QueueState state) {
        this.state = state;
    }

    public BuildRequest createRequest(Run run) {
        Build build = Objects.requireNonNull(run.findBuild());
        return createRequest(build, run.getId(), run.getSpec().job());
    }

    /** Returns the request of the first run of {@code build}, under the id of the build. */
    public BuildRequest createRequest(Build build) {
        return createRequest(build, build.getId(), build.getSpec().job());
    }

    private BuildRequest createRequest(Build build, BuildId id, @Nullable String job) {
        BuildSpec spec = build.getSpec();
        List<BuildRequest.TreeChange> changes = listTreeChanges(spec);
        Set<ChangeId> landedReferences = changes.stream()
                .flatMap(change -> change.payload().references().stream())
                .filter(reference -> wasLandedAtFunding(reference, spec))
                .collect(Collectors.toSet());
        return new BuildRequest(
                id,
                spec.kind(),
                spec.ordinal(),
                build.listExecutedTargets(job),
                changes,
                landedReferences,
                spec.mainlineCommit(),
                listLandedReferrers(changes, spec),
                spec.fundedAtMs(),
                state.ledger.getJobs().findJob(job),
                List.of(),
                listGroupMembers(build),
                state.ledger.getSource(),
                spec.listReusedTargets(job),
                state.controls.testQuarantines().listTests(spec.id()),
                state.controls.testQuarantines().getTargetsByTest(spec.id()),
                findReusedCommandDigest(spec, job),
                /* forbidsJobRepair= */ false);
    }

    private static String findReusedCommandDigest(BuildSpec spec, @Nullable String job) {
        List<String> digests = spec.reusedPasses().stream()
                .filter(pass -> Objects.equals(pass.job(), job))
                .map(TargetPass::commandDigest)
                .distinct()
                .toList();
        return digests.size() == 1 ? digests.get(0) : "";
    }

    private static List<BuildRequest.Member> listGroupMembers(Build build) {
        List<BuildSpec.Member> members = build.getSpec().members();
        return IntStream.range(0, members.size())
                .mapToObj(index -> new BuildRequest.Member(
                        members.get(index).change(),
                        members.get(index).ordinal(),
                        build.getMembers().get(index).getSpec().targets()))
                .toList();
    }

    /** Puts the prioritized dependencies first and the members last. The others are in order of sequence, but after their parents. */
    private List<BuildRequest.TreeChange> listTreeChanges(BuildSpec build) {
        AttributionCheck check = state.attribution.runningChecks.get(build.id());
        if (check != null && state.mainline.getMode() == QueueMode.SIMULATED) {
            return List.of(Objects.requireNonNull(state.findSubmission(check.trigger()))
                    .toTreeChange());
        }
        List<BuildRequest.TreeChange> changes = new ArrayList<>();
        Set<ChangeId> visitedIds = new HashSet<>();
        Stream.concat(listSortedDependencies(build).stream(), build.listMemberIds().stream())
                .forEach(id -> changes.addAll(listUnvisitedStack(id, build, visitedIds)));
        return changes;
    }

    /** Returns each segment of the included changes with its stack ancestors, in order of sequence. */
    private List<ChangeId> listSortedDependencies(BuildSpec build) {
        if (build.kind() == BuildKind.PROBE && !build.members().isEmpty()) {
            // The list is complete and sorted, and a release since the funding has changed the sequences.
            return build.assumesLanded().listIds(state);
        }
        List<ChangeId> ids = new ArrayList<>();
        Set<ChangeId> visitedIds = new HashSet<>();
        for (List<ChangeId> segment : build.assumesLanded().listIdSegments(state)) {
            Map<Long, ChangeId> idsBySequence = new TreeMap<>();
            for (ChangeId id : segment) {
                listUnvisitedStack(id, build, visitedIds)
                        .forEach(change -> idsBySequence.put(getSequence(change.id()), change.id()));
            }
            ids.addAll(idsBySequence.values());
        }
        return ids;
    }

    /** Returns the stack ancestors of {@code top} that were not on the mainline at funding, and then {@code top}. */
    private List<BuildRequest.TreeChange> listUnvisitedStack(ChangeId top, BuildSpec build, Set<ChangeId> visitedIds) {
        List<BuildRequest.TreeChange> stack = new ArrayList<>(1);
        ChangeId id = top;
        while (id != null && visitedIds.add(id) && !wasLandedAtFunding(id, build)) {
            Submission submission = Objects.requireNonNull(state.findSubmission(id));
            stack.add(submission.toTreeChange());
            id = submission.spec().parent();
        }
        Collections.reverse(stack);
        return stack;
    }

    private List<BuildRequest.TreeChange> listLandedReferrers(List<BuildRequest.TreeChange> changes, BuildSpec build) {
        Set<ChangeId> referrers = new LinkedHashSet<>();
        for (BuildRequest.TreeChange treeChange : changes) {
            PendingChange change = state.findUndecidedChange(treeChange.id());
            if (change != null) {
                referrers.addAll(change.landedReferrers);
            }
        }
        return referrers.stream()
                .filter(id -> wasLandedAtFunding(id, build))
                .map(id -> Objects.requireNonNull(state.findSubmission(id)).toTreeChange())
                .toList();
    }

    private long getSequence(ChangeId id) {
        PendingChange change = state.findUndecidedChange(id);
        return change != null
                ? change.getSequence()
                : Objects.requireNonNull(state.history.findChange(id)).outcome().sequence();
    }

    private boolean wasLandedAtFunding(ChangeId id, BuildSpec build) {
        return state.findVerdict(id) instanceof Verdict.Landed landed
                && landed.mainlineIndex() < build.mainlineLength();
    }
}
