package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A queue that checks its invariants, a restored replica and each landing after every command. */
final class CheckedQueue {
    /** A direct push, or one payload of a change. */
    private record Commit(String name, ChangeSpec spec) {}

    private record TestedTree(List<Commit> commits, List<RequiredJob> jobs) {}

    final ReplicaPair replicas;
    final QueueView view;

    private final List<Commit> mainline = new ArrayList<>();
    private final Map<BuildId, TestedTree> trees = new HashMap<>();
    private final Set<BuildId> passedBuilds = new HashSet<>();
    private final Set<ChangeId> finalChanges = new HashSet<>();

    CheckedQueue(int rulesVersion) {
        replicas = new ReplicaPair(rulesVersion);
        view = replicas.getView();
    }

    Transition applyCommand(Command command) {
        replicas.applyCommand(view.getTimeMs() + 10_000, new Command.AdvanceTime());
        ClusterSnapshot previous = replicas.machine.createSnapshot();
        LandingIntent intent = view.getMainline().getIntent();
        int slotCount = view.getLedger().countChargedSlots();
        replicas.restoreReplica();
        Transition transition = replicas.applyCommand(view.getTimeMs(), command);
        if (transition.rejection() != null) {
            assertThat(replicas.machine.createSnapshot())
                    .as("state after a rejection")
                    .isEqualTo(previous);
            return transition;
        }
        replicas.assertSameState();
        checkEvents(transition.events());
        checkOrder();
        assertThat(view.getLedger().countChargedSlots())
                .isLessThanOrEqualTo(Math.max(slotCount, view.getLedger().getBudget()));
        for (Build build : view.getLedger().getChargedBuilds()) {
            assertThat(!build.getRuns().isEmpty() || build.getRecord().awaitsJob())
                    .as("build %s can finish", build.getId())
                    .isTrue();
        }
        if (command instanceof MainlineCommand.CompleteLanding) {
            assertThat(intent.getChanges()).map(view::findVerdict).hasOnlyElementsOfType(Verdict.Landed.class);
        } else if (intent != null && view.getMainline().getIntent() != null) {
            assertThat(intent.getChanges())
                    .map(view::findPendingChange)
                    .as("members of the open intent")
                    .doesNotContainNull();
        }
        if (view.getMainline().getMode() == QueueMode.SIMULATED && view.getLandingPause() == null) {
            assertThat(VerdictRules.findLandableChanges(view, 1))
                    .as("due landings")
                    .isEmpty();
        }
        return transition;
    }

    private void checkOrder() {
        Collection<PendingChange> changes = view.getPendingAndHeldChanges();
        assertThat(changes).map(change -> change.getPosition().index()).doesNotHaveDuplicates();
        assertThat(changes)
                .map(change -> change.getPosition().originalIndex())
                .doesNotHaveDuplicates()
                .allMatch(index -> index < view.getCluster().getNextSequence());
        for (PendingChange change : view.getPendingChanges()) {
            ChangeId parentId = change.getSpec().parent();
            PendingChange parent = parentId == null ? null : view.findUndecidedChange(parentId);
            assertThat(parent == null || (change.getPendingParent() == parent && change.dependsOn(parent)))
                    .as("change %s follows its stack parent", change)
                    .isTrue();
        }
    }

    private void checkEvents(List<QueueEvent> events) {
        List<ChangeOutcome> landings = new ArrayList<>();
        for (QueueEvent event : events) {
            if (event instanceof QueueEvent.BuildFunded funded) {
                recordTree(view.getLedger().findChargedBuild(funded.build().id()));
            } else if (event instanceof QueueEvent.BuildFinished finished
                    && finished.report().result() == BuildResult.PASSED) {
                passedBuilds.add(finished.build().id());
            } else if (event instanceof MainlineEvent.MainlineUpdated updated
                    && !updated.update().targets().isEmpty()) {
                String name = updated.update().commit();
                mainline.add(new Commit(
                        name,
                        new ChangeSpec(
                                new ChangeId(name), "", "", updated.update().targets(), 0, null)));
            } else if (event instanceof QueueEvent.ChangeResolved resolved) {
                assertThat(finalChanges.add(resolved.outcome().spec().id())).isTrue();
                if (resolved.outcome().isLanded()) {
                    landings.add(resolved.outcome());
                }
            }
        }
        // The targets of a direct push stand for the changes that it has landed.
        if (events.stream().noneMatch(MainlineEvent.MainlineUpdated.class::isInstance)) {
            checkLandings(landings);
        }
    }

    private void recordTree(Build build) {
        if (build != null && !build.isCheck() && build.getKind() != BuildKind.PROBE) {
            List<Commit> commits = new ArrayList<>(mainline);
            replicas.machine
                    .createBuildRequest(build.getRuns().get(0))
                    .changes()
                    .forEach(change -> commits.add(createCommit(change.id())));
            JobLedger jobs = view.getLedger().getJobs();
            trees.put(
                    build.getId(),
                    new TestedTree(
                            commits,
                            build.getRecord().jobs().stream()
                                    .map(job -> jobs.findJob(job.name()))
                                    .toList()));
        }
    }

    private void checkLandings(List<ChangeOutcome> landings) {
        int start = 0;
        for (int index = 0; index < landings.size(); index++) {
            mainline.add(createCommit(landings.get(index).spec().id()));
            BuildId build = getBuild(landings.get(index));
            if (index + 1 == landings.size()
                    || !getBuild(landings.get(index + 1)).equals(build)) {
                landings.subList(start, index + 1).forEach(landing -> checkLanding(landing.spec(), build));
                start = index + 1;
            }
        }
    }

    private void checkLanding(ChangeSpec spec, BuildId build) {
        assertThat(passedBuilds).as("the build of change %s", spec.id()).contains(build);
        TestedTree tree = trees.get(build);
        assertThat(tree.jobs())
                .as("jobs of build %s for change %s", build, spec.id())
                .containsAll(view.getLedger().getJobs().selectJobs(spec.targets()));
        assertThat(selectConflicts(tree.commits(), spec))
                .as("tree of build %s for change %s", build, spec.id())
                .isEqualTo(selectConflicts(mainline, spec));
    }

    private Commit createCommit(ChangeId id) {
        Submission submission =
                replicas.machine.getSubmissions(QueueName.DEFAULT).findSubmission(id);
        return new Commit(submission.payload().data(), submission.spec());
    }

    /** Returns the names of the {@code commits} on each target of {@code spec}. */
    private static Map<String, List<String>> selectConflicts(List<Commit> commits, ChangeSpec spec) {
        Map<String, List<String>> namesByTarget = new TreeMap<>();
        for (String target : IntStream.range(0, 6)
                .mapToObj(index -> "t" + index)
                .filter(spec::affectsTarget)
                .toList()) {
            namesByTarget.put(
                    target,
                    commits.stream()
                            .filter(commit -> commit.spec().affectsTarget(target))
                            .map(Commit::name)
                            .toList());
        }
        return namesByTarget;
    }

    private static BuildId getBuild(ChangeOutcome outcome) {
        return ((Verdict.Landed) outcome.verdict()).build();
    }
}
