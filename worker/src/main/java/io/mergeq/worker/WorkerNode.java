package io.mergeq.worker;

import com.google.common.io.Closer;
import io.grpc.ManagedChannel;
import io.mergeq.config.WorkerConfig;
import io.mergeq.core.model.SessionId;
import io.mergeq.loop.ThreadEventLoop;
import io.mergeq.worker.command.BootClock;
import io.mergeq.worker.command.CommandBuildExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Clock;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One running worker: its logic on an event loop thread, its gRPC stream and its data directory. */
public final class WorkerNode implements AutoCloseable {
    private static final long SHUTDOWN_TIMEOUT_MS = 3_000;

    private final ThreadEventLoop loop = new ThreadEventLoop("mergeq-worker", BootClock.SYSTEM::getNowNs);
    private final ActivityLog activityLog;
    private final GrpcCoordinatorTransport transport;
    private final Worker worker;
    private final Closer executorResources = Closer.create();
    private final CompletableFuture<Void> jobLimitReached = new CompletableFuture<>();

    private WorkerNode(
            WorkerConfig config,
            Supplier<SessionId> sessionIds,
            Optional<JobLimits> jobLimits,
            boolean isReadOnlyVerified)
            throws IOException {
        this.activityLog = new ActivityLog(config.dataDirectory(), Clock.systemUTC(), loop);
        this.transport = new GrpcCoordinatorTransport(loop, config);
        BuildExecutor executor = createExecutor(config, isReadOnlyVerified, jobLimits.isPresent());
        this.worker = new Worker(
                config.name(),
                config.slots(),
                config.labels(),
                new WorkerEnvironment(
                        loop,
                        new Random(),
                        transport,
                        jobLimits.isPresent()
                                ? new JobExecutor(
                                        loop, executor, jobLimits.get(), this::prepareLastReport, this::endJob)
                                : executor,
                        activityLog,
                        sessionIds));
    }

    private BuildExecutor createExecutor(WorkerConfig config, boolean isReadOnlyVerified, boolean isJob)
            throws IOException {
        if (config.build().isEmpty()) {
            return new SimulatedExecutor(loop);
        }
        List<ManagedChannel> channels = GrpcCoordinatorTransport.createChannels(config);
        LogUploader uploader = executorResources.register(new LogUploader(channels));
        CommandBuildExecutor executor = executorResources.register(new CommandBuildExecutor(
                loop,
                config.build().get(),
                config.dataDirectory(),
                config.slots(),
                uploader,
                repository -> new SubmoduleClient(channels, repository),
                !config.hasOnlyLocalCoordinators()));
        if (!isReadOnlyVerified) {
            executor.requireOwnPushCheck();
        }
        executor.limitClones(url -> new ClonePermitClient(() -> GrpcCoordinatorTransport.createChannels(config), url));
        // The first build of a job is already waiting, and may belong to another repository.
        if (!isJob) {
            executor.startFirstClone();
        }
        return executor;
    }

    /**
     * Starts a worker, and returns without waiting for a coordinator. The caller must ensure that no other worker uses the
     * data directory, because the session that is stored there gets closed.
     */
    public static WorkerNode start(WorkerConfig config) throws IOException {
        Files.createDirectories(config.dataDirectory());
        boolean isReadOnlyVerified = WorkerChecks.verifyReadOnlyAccess(config);
        SessionFile sessionFile = new SessionFile(config.dataDirectory(), config.name());
        WorkerNode node = new WorkerNode(config, sessionFile::createSessionId, Optional.empty(), isReadOnlyVerified);
        node.loop.execute(() -> {
            node.activityLog.recordWorkerStart(config.name(), config.slots());
            node.worker.start(sessionFile.findPreviousSession().stream().toList());
        });
        return node;
    }

    /** Starts the worker of a CI job, with the result of {@link WorkerChecks#checkJob} and a configuration from {@link JobClaimClient}. */
    public static WorkerNode startJob(WorkerConfig config, JobLimits limits, boolean isReadOnlyVerified)
            throws IOException {
        WorkerNode node = new WorkerNode(
                config, () -> JobClaimClient.getSessionId(config.token()), Optional.of(limits), isReadOnlyVerified);
        node.loop.execute(() -> {
            node.activityLog.recordWorkerStart(config.name(), config.slots());
            node.worker.startSingleSession();
        });
        return node;
    }

    /** Returns a future that completes when the node is closed or its job ends, or fails with the error that stopped it. */
    public CompletableFuture<Void> getTermination() {
        return CompletableFuture.anyOf(loop.getTermination(), worker.getShutdown(), jobLimitReached)
                .thenRun(() -> {});
    }

    /** Aborts the builds, waits up to 3 s for the cluster to close the session, and releases all resources. */
    @Override
    public synchronized void close() {
        loop.execute(worker::requestShutdown);
        CompletableFuture.anyOf(worker.getShutdown(), loop.getTermination())
                .exceptionally(error -> null)
                .completeOnTimeout(null, SHUTDOWN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        try (activityLog;
                transport;
                executorResources) {
            loop.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void prepareLastReport() {
        worker.shutDownAfterBuild();
    }

    private void endJob() {
        worker.requestShutdown();
        jobLimitReached.complete(null);
    }
}
