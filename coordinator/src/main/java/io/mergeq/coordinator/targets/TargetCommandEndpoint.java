package io.mergeq.coordinator.targets;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.targets.AnalysisPriority;
import io.mergeq.git.targets.AnalysisTicket;
import io.mergeq.git.targets.CommandPeer;
import io.mergeq.git.targets.CommandScheduler;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.protocol.peer.TargetCommandProto.ReadCapacityRequest;
import io.mergeq.protocol.peer.TargetCommandProto.ReadCapacityResponse;
import io.mergeq.protocol.peer.TargetCommandProto.RunTargetCommandRequest;
import io.mergeq.protocol.peer.TargetCommandProto.RunTargetCommandResponse;
import io.mergeq.protocol.peer.TargetCommandServiceGrpc;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs this coordinator's target commands on the trees of other coordinators. */
public final class TargetCommandEndpoint extends TargetCommandServiceGrpc.TargetCommandServiceImplBase
        implements AutoCloseable {
    private static final Pattern OBJECT_ID = Pattern.compile("[0-9a-f]{40}");

    private final CommandScheduler scheduler;
    private final String machine;
    private final AtomicInteger peerRunCount = new AtomicInteger();
    private final ExecutorService threads = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("mergeq-target-peer-%d")
            .setDaemon(true)
            .build());
    private volatile @Nullable Function<QueueName, TargetAnalyzer> analyzers;

    /** {@code machine} is a {@link MachineIdentity}. There is no capacity before {@link #setAnalyzers}. */
    public TargetCommandEndpoint(CommandScheduler scheduler, String machine) {
        this.scheduler = scheduler;
        this.machine = machine;
    }

    /** {@code newAnalyzers} may block and throw. */
    public void setAnalyzers(Function<QueueName, TargetAnalyzer> newAnalyzers) {
        analyzers = newAnalyzers;
    }

    @Override
    public void readCapacity(ReadCapacityRequest request, StreamObserver<ReadCapacityResponse> observer) {
        ReadCapacityResponse.Builder response = ReadCapacityResponse.newBuilder();
        if (analyzers != null && !request.getMachine().equals(machine)) {
            response.setFreeSlotCount(scheduler.countFreeSlots()).setPeerRunCount(peerRunCount.get());
        }
        observer.onNext(response.build());
        observer.onCompleted();
    }

    @Override
    public void runTargetCommand(RunTargetCommandRequest request, StreamObserver<RunTargetCommandResponse> observer) {
        AnalysisTicket ticket = new AnalysisTicket(AnalysisPriority.NORMAL);
        ((ServerCallStreamObserver<RunTargetCommandResponse>) observer).setOnCancelHandler(ticket::cancel);
        var unused = CompletableFuture.completedFuture(request)
                .thenComposeAsync(received -> startRun(received, ticket), threads)
                .whenComplete((output, error) -> {
                    if (error == null) {
                        observer.onNext(RunTargetCommandResponse.newBuilder()
                                .setOutput(output)
                                .build());
                        observer.onCompleted();
                    } else {
                        observer.onError(Status.ABORTED
                                .withDescription(Throwables.getRootCause(error).getMessage())
                                .asException());
                    }
                });
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private CompletableFuture<String> startRun(RunTargetCommandRequest request, AnalysisTicket ticket) {
        Function<QueueName, TargetAnalyzer> finder = analyzers;
        if (finder == null
                || !OBJECT_ID.matcher(request.getTree()).matches()
                || !OBJECT_ID.matcher(request.getBaseCommit()).matches()) {
            throw new IllegalArgumentException("expected a started coordinator, and full ids in tree and base_commit");
        }
        try {
            CompletableFuture<String> output = finder.apply(new QueueName(request.getQueue()))
                    .runForPeer(
                            new CommandPeer.Request(
                                    request.getQueue(),
                                    request.getCommand(),
                                    request.getBaseCommit(),
                                    request.getTree(),
                                    request.getPack()),
                            ticket);
            peerRunCount.incrementAndGet();
            return output.whenComplete((text, error) -> peerRunCount.decrementAndGet());
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
