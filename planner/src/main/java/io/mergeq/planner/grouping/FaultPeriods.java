package io.mergeq.planner.grouping;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.QueueView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest outage and the latest fault of the mainline. It keeps the failures that they explain out of the inference. */
final class FaultPeriods {
    private final QueueView queue;
    private final FailureInference inference;

    // The builds that were funded during the outage.
    private long firstOutageBuildId = Long.MAX_VALUE;
    private long lastOutageBuildId;

    /** The latest build that was funded before the outage was declared. */
    private long lastUndeclaredBuildId;

    private long lastPassedBuildId;

    private @Nullable Outage outage;
    private @Nullable Fault fault;
    private TargetSet faultTargets = new TargetSet();
    private long lastFaultBuildId;

    FaultPeriods(QueueView queue, FailureInference inference) {
        this.queue = queue;
        this.inference = inference;
        updatePeriods();
    }

    /** Must follow each transition. */
    void updatePeriods() {
        Outage currentOutage = queue.getAttribution().getOutage();
        Fault currentFault = queue.getAttribution().getMainlineFault();
        lastOutageBuildId = currentOutage == null ? lastOutageBuildId : queue.getLastBuildId();
        lastFaultBuildId = currentFault == null ? lastFaultBuildId : queue.getLastBuildId();
        lastUndeclaredBuildId =
                currentOutage != null && outage == null ? queue.getLastBuildId() : lastUndeclaredBuildId;
        boolean hasGrown =
                (currentOutage != null && outage == null) || (currentFault != null && !currentFault.equals(fault));
        if (hasGrown) {
            firstOutageBuildId = currentOutage == null
                    ? firstOutageBuildId
                    : currentOutage.build().value();
            faultTargets = currentFault == null || fault != null ? faultTargets : new TargetSet();
            faultTargets.addAll(currentFault == null ? List.of() : currentFault.targets());
            inference.discardFailures((cluster, failure) ->
                    explainsFailure(failure, cluster.target == null ? List.of() : List.of(cluster.target.name)));
        }
        outage = currentOutage;
        fault = currentFault;
    }

    void observePass(ModeledBuild pass) {
        lastPassedBuildId = Math.max(lastPassedBuildId, pass.id.value());
    }

    /**
     * An outage explains a failure that names a target only while no build passes. If it spares some builds, the defects must still
     * be found, or their builds would fail for good and so prolong the outage.
     */
    boolean explainsFailure(ModeledBuild failure, List<String> failedTargets) {
        BuildId id = failure.id;
        boolean isOutageTotal = id.value() > lastPassedBuildId && lastPassedBuildId <= lastUndeclaredBuildId;
        return (id.value() >= firstOutageBuildId
                        && id.value() <= lastOutageBuildId
                        && (failedTargets.isEmpty() || isOutageTotal))
                || (id.value() <= lastFaultBuildId
                        && faultTargets.intersects(
                                failedTargets.isEmpty() ? failure.build.getTargets() : failedTargets));
    }
}
