package io.mergeq.coordinator.targets;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.git.targets.CommandScheduler;
import io.mergeq.protocol.peer.TargetCommandProto.ReadCapacityResponse;
import io.mergeq.replication.NodeTransport;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the target commands that wait for a slot to the coordinators on other machines that have one. It sends nothing while none waits. */
public final class TargetCommandOffloader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TargetCommandOffloader.class);
    private static final long INTERVAL_MS = 250;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
            .setNameFormat("mergeq-target-offloader")
            .setDaemon(true)
            .build());

    private TargetCommandOffloader() {}

    public static TargetCommandOffloader start(CommandScheduler scheduler, NodeTransport transport) throws IOException {
        String machine = MachineIdentity.readIdentity();
        TargetCommandOffloader offloader = new TargetCommandOffloader();
        var unused = offloader.timer.scheduleWithFixedDelay(
                () -> transport.getPeerIds().stream()
                        .filter(scheduler::hasRunsForPeer)
                        .forEach(id -> {
                            try {
                                offloadRuns(
                                        scheduler, new TargetCommandClient(id, transport.getPeerChannel(id)), machine);
                            } catch (RuntimeException e) {
                                LOGGER.debug("Cannot pass target commands to {}: {}", id, e.toString());
                            }
                        }),
                INTERVAL_MS,
                INTERVAL_MS,
                TimeUnit.MILLISECONDS);
        return offloader;
    }

    /** The free slots do not reflect the runs that are still on their way to the peer. */
    static void offloadRuns(CommandScheduler scheduler, TargetCommandClient peer, String machine) {
        ReadCapacityResponse capacity = peer.readCapacity(machine);
        int arrivedCount = Math.min(capacity.getPeerRunCount(), scheduler.countPeerRuns(peer.getId()));
        scheduler.offloadRuns(peer, capacity.getFreeSlotCount() + arrivedCount);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
