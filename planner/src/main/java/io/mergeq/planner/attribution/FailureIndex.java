package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.verdict.Failures;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pending changes that have failed or lost builds, so that no monitor reads the whole queue. */
final class FailureIndex implements Monitor {
    private final Map<ChangeId, PendingChange> changes = new LinkedHashMap<>();

    FailureIndex(QueueView queue) {
        queue.getPendingAndHeldChanges().forEach(this::addIfFailing);
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (build.getRecord().result() != BuildResult.PASSED) {
            build.getMembers().forEach(this::addIfFailing);
        }
    }

    @Override
    public void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeResolved resolved) {
            changes.remove(resolved.outcome().spec().id());
        }
    }

    Collection<PendingChange> getChanges() {
        return Collections.unmodifiableCollection(changes.values());
    }

    /** Returns the failures that still count. */
    Stream<BuildFailure> streamFailures() {
        return changes.values().stream().flatMap(change -> Failures.listFailures(change).stream());
    }

    /** Proposes to discard the failures that {@code filter} selects, and returns whether there are any. */
    boolean discardFailures(Round round, Predicate<BuildFailure> filter) {
        return discardBuilds(round, streamFailures().filter(filter).map(BuildFailure::build));
    }

    /** Proposes to discard {@code builds}, whose heads are pending, and returns whether there are any. */
    static boolean discardBuilds(Round round, Stream<Build> builds) {
        Map<ChangeId, List<BuildId>> idsByHead = builds.collect(Collectors.groupingBy(
                build -> build.getSpec().head(),
                LinkedHashMap::new,
                Collectors.mapping(Build::getId, Collectors.toList())));
        idsByHead.forEach((head, ids) -> round.commands.add(new AttributionCommand.DiscardBuilds(head, ids)));
        return !idsByHead.isEmpty();
    }

    /** Returns the running builds of pending changes, without groups. */
    static Stream<Build> streamRunningBuilds(QueueView queue) {
        return queue.getLedger().getChargedBuilds().stream()
                .filter(build -> build.getRecord().state() == BuildState.RUNNING
                        && !build.isCheck()
                        && !build.isGroup()
                        && queue.findPendingChange(build.getSpec().head()) == build.getHead());
    }

    private void addIfFailing(PendingChange change) {
        if (!changes.containsKey(change.getId())
                && !Failures.listFailures(change).isEmpty()) {
            changes.put(change.getId(), change);
        }
    }
}
