package io.mergeq.coordinator.targets;

import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import io.mergeq.git.targets.CommandPeer;
import io.mergeq.protocol.peer.TargetCommandProto.ReadCapacityRequest;
import io.mergeq.protocol.peer.TargetCommandProto.ReadCapacityResponse;
import io.mergeq.protocol.peer.TargetCommandProto.RunTargetCommandRequest;
import io.mergeq.protocol.peer.TargetCommandServiceGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Calls the {@link TargetCommandEndpoint} of the coordinator {@code id}. */
record TargetCommandClient(String id, Channel channel) implements CommandPeer {
    private static final Duration CAPACITY_TIMEOUT = Duration.ofSeconds(1);

    @Override
    public String getId() {
        return id;
    }

    @Override
    public String runCommand(Request request, Duration timeout) throws IOException, InterruptedException {
        try {
            return createStub(timeout)
                    .runTargetCommand(RunTargetCommandRequest.newBuilder()
                            .setQueue(request.queue())
                            .setCommand(request.command())
                            .setBaseCommit(request.baseCommit())
                            .setTree(request.tree())
                            .setPack(request.pack())
                            .build())
                    .getOutput();
        } catch (StatusRuntimeException e) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Throws a {@link StatusRuntimeException} if the peer does not answer, or is of release 0.5. */
    ReadCapacityResponse readCapacity(String machine) {
        return createStub(CAPACITY_TIMEOUT)
                .readCapacity(
                        ReadCapacityRequest.newBuilder().setMachine(machine).build());
    }

    private TargetCommandServiceGrpc.TargetCommandServiceBlockingStub createStub(Duration timeout) {
        return TargetCommandServiceGrpc.newBlockingStub(channel)
                .withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }
}
