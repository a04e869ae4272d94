package io.mergeq.core.state;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.PassReuse;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.TargetPass;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which targets the next build of a path skips. An instance is valid until the next transition.
 *
 * <p>Two trees of one head have the same changes on a target unless it is affected by a dependency that only one of them has. For the
 * dependencies that have left the graph, those are the {@linkplain BuildRecord#contradictedTargets contradicted targets} of the earlier
 * build. The others are in exactly one of the two lists of omitted dependencies.
 */
public final class ReusablePasses {
    /** Bounds the work for one path. The pass of a build that certainly omits more dependencies is not reused. */
    private static final int MAX_OMITTED_DEPENDENCIES = 128;

    /** {@code pass} has only the targets on which no outcome and no failure contradicts it. */
    private record Source(TargetPass pass, Set<PendingChange> omitted) {}

    private final PendingChange head;
    private final boolean trustsSubmitters;
    private final List<@Nullable String> jobs = new ArrayList<>(1);

    /** The latest comes first. */
    private final List<Source> sources = new ArrayList<>();

    private ReusablePasses(QueueView queue, PendingChange head) {
        this.head = head;
        this.trustsSubmitters = queue.getSettings().overrides().getPassReuse() == PassReuse.TRUSTED;
        List<RequiredJob> requiredJobs =
                queue.getLedger().getJobs().selectJobs(head.getSpec().targets());
        requiredJobs.forEach(job -> jobs.add(job.name()));
        if (jobs.isEmpty()) {
            jobs.add(null);
        }
        Set<String> failedTargets = collectFailedTargets(head);
        int dependencyCount = head.countDependencies();
        for (Build build : head.conclusiveBuilds) {
            for (TargetPass pass : head.passRecord.passes()) {
                if (pass.build().equals(build.getId())
                        && dependencyCount - build.getSpec().assumesLanded().size() <= MAX_OMITTED_DEPENDENCIES) {
                    addSource(build, pass, failedTargets);
                }
            }
        }
        Collections.reverse(sources);
    }

    /** Returns null if no build of {@code head} can skip a target now. */
    public static @Nullable ReusablePasses findPasses(QueueView queue, PendingChange head) {
        if (head.passRecord.passes().isEmpty() || !admitsReuse(queue, head.getSpec())) {
            return null;
        }
        ReusablePasses passes = new ReusablePasses(queue, head);
        return passes.sources.isEmpty() ? null : passes;
    }

    /** Returns whether a build of {@code change} that is funded now may skip targets, and may supply passes. */
    public static boolean admitsReuse(QueueView queue, ChangeSpec change) {
        return queue.getSettings().overrides().getPassReuse() != PassReuse.OFF
                && !change.affectsAllTargets()
                && !queue.getAttribution().hasMainlineFaultOn(change.targets());
    }

    /**
     * Returns the passes that a build of the path which omits {@code omitted} reuses. Each run keeps at least one target, so that its
     * command gets no empty list, and the steps that belong to no target run on the tree that lands.
     */
    public List<TargetPass> selectPasses(List<PendingChange> omitted) {
        if (isFurtherPass(omitted)) {
            return List.of();
        }
        List<TargetPass> selected = new ArrayList<>();
        Set<PendingChange> omittedSet = new HashSet<>(omitted);
        for (String job : jobs) {
            Set<String> reusedTargets = new HashSet<>();
            for (Source source : sources) {
                if (Objects.equals(source.pass.job(), job)) {
                    List<String> targets = listMatchingTargets(source, omittedSet).stream()
                            .filter(target -> !reusedTargets.contains(target))
                            .limit(head.getSpec().targets().size() - 1L - reusedTargets.size())
                            .toList();
                    if (reusedTargets.addAll(targets)) {
                        selected.add(source.pass.withTargets(targets));
                    }
                }
            }
        }
        return selected;
    }

    /** At most one of the passes that land a change skips targets, even if more become required after their funding. */
    private boolean isFurtherPass(List<PendingChange> omitted) {
        for (Build build : head.getBuilds()) {
            BuildResult result = build.getRecord().result();
            boolean counts = result == null
                    ? head.requiredPassCount > 1 || build.getSpec().skipsTargets()
                    : result == BuildResult.PASSED;
            if (counts && build.isEligibleForLanding() && build.omitsExactly(omitted)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the targets of {@code source} on which its tree has the same changes as the tree without {@code omitted}, sorted. */
    private List<String> listMatchingTargets(Source source, Set<PendingChange> omitted) {

        List<PendingChange> differences = new ArrayList<>(omitted);
        differences.removeAll(source.omitted);
        if (!trustsSubmitters && !differences.isEmpty()) {
            return List.of();
        }
        source.omitted.stream().filter(change -> !omitted.contains(change)).forEach(differences::add);

        Set<String> affectedTargets = new HashSet<>();
        differences.forEach(change -> affectedTargets.addAll(head.getSpec().getSharedTargets(change.getSpec())));
        return source.pass.targets().stream()
                .filter(target -> !affectedTargets.contains(target))
                .toList();
    }

    private void addSource(Build build, TargetPass pass, Set<String> failedTargets) {
        List<String> targets = pass.targets().stream()
                .filter(target -> !build.getRecord().isContradictedOn(target) && !failedTargets.contains(target))
                .toList();
        if (!targets.isEmpty()) {
            sources.add(new Source(pass.withTargets(targets), new HashSet<>(build.getOmittedDependencies())));
        }
    }

    /** A target that has both passed and failed may have an intermittent defect, so it runs again. */
    private static Set<String> collectFailedTargets(PendingChange head) {
        Set<String> targets = new HashSet<>();
        for (Build build : head.getBuilds()) {
            BuildRecord record = build.getRecord();
            Stream.concat(
                            record.failedTargets().stream(),
                            record.listFailedTests().stream().map(FailedTest::target))
                    .filter(target ->
                            !record.isContradictedOn(target) && record.cancelReason() != CancelReason.INVALIDATED)
                    .forEach(targets::add);
        }
        return targets;
    }
}
