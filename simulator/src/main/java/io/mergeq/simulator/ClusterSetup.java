package io.mergeq.simulator;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadControl;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a simulation needs besides its {@link Workload}.
 *
 * @param settingsByQueue the settings of each queue of the workload. Their repositories and branches are ignored
 * @param controls those of single queues. The workload's own controls address every queue
 * @param mainlineCheckS the duration of a build of the mainline alone
 */
public record ClusterSetup(
        Map<QueueName, QueueSettings> settingsByQueue, List<QueueControl> controls, double mainlineCheckS) {
    private static final int MAX_GROUP_SIZE = 32;

    /** {@code queue} is null for every queue. */
    public record QueueControl(@Nullable QueueName queue, WorkloadControl control) {}

    public static ClusterSetup createDefault(Workload workload) {
        QueueSettings settings = QueueSettings.INITIAL
                .withMaxGroupSize(MAX_GROUP_SIZE)
                .withOverrides(new QueueOverrides(
                        null, null, null, null, workload.header().passReuse()));
        return new ClusterSetup(
                Maps.toMap(Iterables.concat(List.of(QueueName.DEFAULT), workload.listQueues()), queue -> settings),
                List.of(),
                SimulatedFarm.DEFAULT_MAINLINE_CHECK_S);
    }
}
