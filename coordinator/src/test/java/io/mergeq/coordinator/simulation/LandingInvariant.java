package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** P2: a change lands only if a worker really passed it with exactly the conflicting changes that precede it on the mainline. */
final class LandingInvariant implements Invariant {
    private final Observations observed;
    private final QueueName queue;
    private final List<ChangeId> mainline;

    /** The accepted changes in queue order, including the final ones. */
    private final List<ChangeId> order = new ArrayList<>();

    /** The members of the builds from which a change has landed in the current transition. */
    private final Set<ChangeId> landingMembers = new HashSet<>();

    LandingInvariant(Observations observed, QueueName queue) {
        this.observed = observed;
        this.queue = queue;
        this.mainline = observed.mainlinesByQueue.get(queue);
    }

    @Override
    public boolean coversQueue(QueueName other) {
        return other.equals(queue);
    }

    @Override
    public void checkCommittedEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeAccepted accepted) {
            order.add(accepted.spec().id());
        } else if (event instanceof MainlineEvent.ChangeHeld held) {
            order.remove(held.change());
        } else if (event instanceof MainlineEvent.ChangeReleased released) {
            order.add(released.change());
        } else if (event instanceof QueueEvent.ChangeMoved moved) {
            order.remove(moved.change());
            order.add(moved.before() == null ? order.size() : order.indexOf(moved.before()), moved.change());
        } else if (event instanceof QueueEvent.ChangeResolved resolved
                && resolved.outcome().verdict() instanceof Verdict.Landed landed) {
            checkLanding(resolved.outcome().spec(), landed);
        }
    }

    @Override
    public void checkTransition(Transition transition) {
        verify(observed.mainline.containsAll(landingMembers), "P2: only part of %s has landed", landingMembers);
        landingMembers.clear();
    }

    private void checkLanding(ChangeSpec change, Verdict.Landed landed) {
        verify(landed.mainlineIndex() == mainline.size(), "P2: %s is not at the end of the mainline", landed);
        Execution execution =
                observed.listPasses(landed.build()).stream().findFirst().orElse(null);
        verify(
                execution != null
                        && execution.result == BuildResult.PASSED
                        && execution.request.kind() != BuildKind.PROBE
                        && execution.getMembers().contains(change.id()),
                "P2: no worker passed %s as a path of %s",
                landed.build(),
                change.id());
        landingMembers.addAll(execution.getMembers());
        Set<ChangeId> testedChanges = new HashSet<>(execution.getTree());
        verify(execution.request.source().queue().equals(queue), "P2: %s is no build of queue %s", execution, queue);
        testedChanges.addAll(mainline.subList(
                0, (int) observed.fundedBuilds.get(landed.build()).mainlineLength()));
        Set<ChangeId> earlierChanges = new HashSet<>(order.subList(0, order.indexOf(change.id())));
        earlierChanges.addAll(mainline);
        observed.acceptedChanges.values().stream()
                .filter(other -> !execution.getMembers().contains(other.id()))
                .filter(other -> testedChanges.contains(other.id())
                        || (earlierChanges.contains(other.id())
                                && !Collections.disjoint(other.targets(), change.targets())))
                .map(ChangeSpec::id)
                .forEach(id -> verify(
                        observed.verdicts.containsKey(id) && testedChanges.contains(id) == mainline.contains(id),
                        "P2: %s landed from %s, which assumed the wrong outcome of %s",
                        change.id(),
                        execution,
                        id));
    }
}
