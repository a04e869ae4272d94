package io.mergeq.planner;

import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.baseline.BatchPlanner;
import io.mergeq.planner.baseline.BestFirstPlanner;
import io.mergeq.planner.baseline.QueueOrderPlanner;
import io.mergeq.planner.grouping.GroupingParameters;
import io.mergeq.planner.grouping.RegimePlanner;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The named planning policies. */
public enum Policy {
    /** Learns from every build, and funds the builds that are expected to save the most delay. Under overload it lands groups. */
    ADAPTIVE("adaptive"),
    /**
     * Like {@link #ADAPTIVE}, but under overload changes enter the queue as groups without verification, and are probed there. It lost the
     * comparison in journal/groups-under-overload.md.
     */
    GROUPS_IN_QUEUE("groups-in-queue"),
    /** Funds the likeliest paths under fixed probabilities. */
    BEST_FIRST("best-first"),
    /** Lands groups of consecutive changes, and bisects a failed group. */
    BATCH("batch"),
    /** Assumes that every dependency lands. */
    SINGLE_PATH("single-path"),
    /** Builds a change only once its dependencies are final. */
    NO_SPECULATION("no-speculation");

    public static final Policy DEFAULT = ADAPTIVE;

    /** The number of recent outcomes from which a new planner relearns. */
    public static final int RECENT_OUTCOME_COUNT = 5_000;

    private final String policyName;

    Policy(String policyName) {
        this.policyName = policyName;
    }

    public static Optional<Policy> findByName(String name) {
        return Arrays.stream(values())
                .filter(policy -> policy.policyName.equals(name))
                .findFirst();
    }

    /** Creates a planner that has the {@link ModelMemory#createDefault default memory} to itself. */
    public Planner createPlanner(QueueView queue, List<ChangeOutcome> recentOutcomes) {
        return createPlanner(queue, recentOutcomes, ModelMemory.createDefault());
    }

    /**
     * Creates a planner for {@code queue}, which may already hold changes and builds.
     *
     * @param recentOutcomes up to {@link #RECENT_OUTCOME_COUNT} of the latest final changes, oldest first
     */
    public Planner createPlanner(QueueView queue, List<ChangeOutcome> recentOutcomes, ModelMemory memory) {
        return switch (this) {
            case ADAPTIVE ->
                new RegimePlanner(queue, recentOutcomes, PlannerParameters.DEFAULT, new GroupingParameters(), memory);
            case GROUPS_IN_QUEUE ->
                new RegimePlanner(
                        queue,
                        recentOutcomes,
                        PlannerParameters.DEFAULT,
                        GroupingParameters.createInQueueVariant(),
                        memory);
            case BEST_FIRST -> new BestFirstPlanner(queue);
            case BATCH -> new BatchPlanner(queue);
            case SINGLE_PATH -> new QueueOrderPlanner(queue, true);
            case NO_SPECULATION -> new QueueOrderPlanner(queue, false);
        };
    }

    /** Returns the name that users type. */
    @Override
    public String toString() {
        return policyName;
    }
}
