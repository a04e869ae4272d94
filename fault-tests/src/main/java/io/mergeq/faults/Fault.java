package io.mergeq.faults;

import io.mergeq.api.ApiJson;
import io.mergeq.cli.cluster.NodeRole;
import java.util.List;
import java.util.stream.Stream;

/** A fault that {@link FaultInjector} applies to a target node. */
public enum Fault {
    KILL(true),
    /** SIGTERM, then a new process. */
    RESTART(true),
    PAUSE(true),
    PAUSE_PAST_LEASE(true),
    PARTITION(true),
    /** The target receives nothing, but what it sends arrives. */
    BLOCK_INBOUND(true),
    BLOCK_OUTBOUND(true),
    DELAY(true),
    EMPTY_DISK(true),
    /** The target is cut off from one other coordinator only. */
    PARTIAL_PARTITION(false),
    OLD_DISK(false),
    /** The target loses entries that it committed with only one other coordinator, which restarts at the same time. */
    OLD_DISK_IN_MAJORITY(false),
    CORRUPT_LOG(false),
    CORRUPT_SNAPSHOT(false),
    /** Every file write of the target fails. It needs {@code prlimit}. */
    FULL_DISK(false),
    /** The other coordinators are killed. */
    KILL_MAJORITY(false),
    PAUSE_MAJORITY(false),
    /** No coordinator reaches another. */
    PARTITION_ALL(false),
    KILL_ALL(false);

    private final boolean appliesToWorkers;

    Fault(boolean appliesToWorkers) {
        this.appliesToWorkers = appliesToWorkers;
    }

    boolean appliesTo(NodeRole role) {
        return appliesToWorkers || role == NodeRole.COORDINATOR;
    }

    boolean losesQuorum() {
        return this == KILL_MAJORITY || this == PAUSE_MAJORITY || this == PARTITION_ALL || this == KILL_ALL;
    }

    /** Returns the faults that this machine can inject. */
    public static List<Fault> listSupported() {
        return Stream.of(values())
                .filter(fault -> fault != FULL_DISK || FaultCluster.runProgram("prlimit", "--version"))
                .toList();
    }

    @Override
    public String toString() {
        return ApiJson.formatEnum(this).replace('_', '-');
    }
}
