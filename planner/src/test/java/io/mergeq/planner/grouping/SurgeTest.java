package io.mergeq.planner.grouping;

import static io.mergeq.core.model.Priority.NORMAL;
import static io.mergeq.planner.PlannedCluster.BUILD_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Control;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.planner.PlannedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SurgeTest {
    private static final String QUEUE = "queue";
    private static final int SLOT_COUNT = 80;
    private static final int STEPS_PER_BUILD = 8;

    private final PlannedCluster cluster = new PlannedCluster(1, SLOT_COUNT);
    private int stepCount;

    @BeforeEach
    void runLightLoad() {
        cluster.applyCommand(new Control.SetQueue(
                new QueueName(QUEUE), new QueueSettings(QUEUE, "main", 1, Integer.MAX_VALUE, 32), "actor"));
        submitChanges(0.3, 5);
    }

    @Test
    void surgeStartsGroupsWithinTwoBuildDurations() {
        submitChanges(2.5, 2);

        assertThat(hasHeldChanges()).isTrue();
    }

    @Test
    void surgeStartsNoGroupsIfMembersShareNoWork() {
        cluster.setDurationFactor(build -> Math.max(1, build.members().size()));

        submitChanges(2, 7);

        assertThat(hasHeldChanges()).isFalse();
    }

    @Test
    void fluctuationStartsNoTrial() {
        submitChanges(0.9, 0.5);
        submitChanges(0.3, 2);

        assertThat(cluster.listEvents(QueueEvent.BuildFunded.class))
                .filteredOn(funded -> funded.build().members().size() > 1)
                .isEmpty();
    }

    @Test
    void burstStartsNoGroups() {
        submitChanges(6, 0.5);
        submitChanges(0.3, 5);

        assertThat(hasHeldChanges()).isFalse();
    }

    @Test
    void moderateOverloadThatHasEndedStartsNoGroups() {
        submitChanges(1.1, 3.25);
        submitChanges(0.3, 3);

        assertThat(hasHeldChanges()).isFalse();
    }

    /** Submits changes that would take {@code load} times the slots, for {@code duration} build durations. */
    private void submitChanges(double load, double duration) {
        for (int step = 0; step < duration * STEPS_PER_BUILD; step++) {
            cluster.submitChanges(
                    QUEUE, "step" + stepCount++ + "-", (int) Math.round(load * SLOT_COUNT / STEPS_PER_BUILD), NORMAL);
            cluster.advanceTime(BUILD_MS / STEPS_PER_BUILD);
        }
    }

    private boolean hasHeldChanges() {
        return !cluster.listEvents(MainlineEvent.ChangeHeld.class).isEmpty();
    }
}
