package io.mergeq.planner.grouping;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.PlannedQueue;
import io.mergeq.planner.Policy;
import io.mergeq.planner.adaptive.QueuePriors;
import java.util.List;

/** A queue with the model of the policy under overload, which the test updates itself. */
final class ModeledQueue {
    final PlannedQueue queue = new PlannedQueue(Policy.NO_SPECULATION, 100);
    final QueueView view = queue.getView();
    final ChangeModel model = new ChangeModel(
            view,
            new GroupingParameters(),
            new QueuePriors(List.of()).getFailures(),
            new OverloadMonitor(view, List.of(), new GroupingParameters()),
            new ModelMemory(1L << 30).openAccount(view.getName()));
    final FailureInference inference = new FailureInference(model);
    private final LiveBuilds builds = new LiveBuilds(model);

    ModeledChange submitChange(String id, String target) {
        queue.submitChange(id, target);
        return model.getOrAddChange(queue.getChange(id));
    }

    /** Submits a change whose only target is its {@code id}, and funds its build. */
    ModeledBuild fundChange(String id) {
        submitChange(id, id);
        return builds.addBuild(queue.fundBuild(id, BuildKind.SPECULATIVE));
    }

    ModeledBuild fundHedge(String id) {
        return builds.addBuild(queue.fundBuild(id, BuildKind.HEDGE));
    }
}
