package io.mergeq.coordinator.lease;

import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.BuildRequestLimit;
import io.mergeq.coordinator.routing.CommandExecutor;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.ClusterLedger;
import io.mergeq.core.state.Run;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.WorkerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the workers that are connected to this coordinator what the committed state asks of them. It needs no leadership:
 * a stale message is harmless, because a worker starts a build at most once and only under a lease.
 */
public final class BuildDispatcher {
    private static final long PREEMPTION_DELAY_MS = 30_000;
    private static final Logger LOGGER = LoggerFactory.getLogger(BuildDispatcher.class);

    private record Attachment(SessionId session, boolean lacksQueueSupport, StartRetries retries) {}

    private final EventLoop loop;
    private final QueueStore store;
    private final CommandExecutor commands;
    private final AddedDependencies addedDependencies;
    private final RepositoryAccessPolicy access;
    private final Set<BuildId> unstartableBuilds = new HashSet<>();
    private final Map<SessionId, WorkerStream> streamsBySession = new HashMap<>();
    private final Map<WorkerStream, Attachment> attachmentsByStream = new HashMap<>();

    /** {@code repositoryConfigs} maps a {@link QueueSettings#repository} to its configuration, which a simulated one lacks. */
    public BuildDispatcher(
            EventLoop loop,
            QueueStore store,
            CommandExecutor commands,
            Function<String, Optional<RepositoryConfig>> repositoryConfigs) {
        this.access = new RepositoryAccessPolicy(store, repositoryConfigs);
        this.loop = loop;
        this.store = store;
        this.commands = commands;
        this.addedDependencies = new AddedDependencies(store);
    }

    public void attachStream(WorkerMessage.Heartbeat heartbeat, WorkerStream stream) {
        SessionId session = heartbeat.session();
        if (findAttachment(stream, session) == null) {
            detachStream(stream);
            attachmentsByStream.put(
                    stream, new Attachment(session, heartbeat.limits().lacksQueueSupport(), new StartRetries()));
        }
        streamsBySession.put(session, stream);
    }

    public void detachStream(WorkerStream stream) {
        Attachment attachment = attachmentsByStream.remove(stream);
        if (attachment != null) {
            streamsBySession.remove(attachment.session(), stream);
        }
    }

    public void observeEvent(QueueEvent event) {
        addedDependencies.observeEvent(event);
        access.observeEvent(event);
        if (event instanceof QueueEvent.BuildFunded funded) {
            Optional.ofNullable(funded.build().findCommandRun()).ifPresent(this::dispatchStart);
        } else if (event instanceof QueueEvent.BuildCancelRequested cancel) {
            Optional.ofNullable(cancel.build().findCommandRun()).ifPresent(this::dispatchCancel);
        } else if (event instanceof QueueEvent.JobUpdated updated) {
            if (updated.run().state() == BuildState.RUNNING) {
                dispatchStart(updated.run().spec());
            } else if (updated.run().state() == BuildState.CANCELLING) {
                dispatchCancel(updated.run().spec());
            }
        }
    }

    private void dispatchStart(RunSpec spec) {
        WorkerStream stream = streamsBySession.get(spec.session());
        Run run = getLedger().findRun(spec.id());
        if (stream != null && run != null && run.isRunning()) {
            sendStart(stream, run);
        }
    }

    private void dispatchCancel(RunSpec spec) {
        WorkerStream stream = streamsBySession.get(spec.session());
        if (stream != null) {
            stream.sendMessage(new CoordinatorMessage.CancelBuild(spec.session(), spec.id()));
        }
    }

    /**
     * Sends the lease with the session's full build list, then the starts that {@link StartRetries} selects. The local
     * state must include every entry that was committed before {@code heartbeat} was sent.
     *
     * @param lastBuildIdAtArrival the {@link #getLastBuildId} when {@code heartbeat} arrived
     */
    public void sendGrant(WorkerStream stream, WorkerMessage.Heartbeat heartbeat, long lastBuildIdAtArrival) {
        WorkerSession session = getLedger().findSession(heartbeat.session());
        Attachment attachment = findAttachment(stream, heartbeat.session());
        if (session == null || attachment == null) {
            return;
        }
        List<BuildId> runningBuilds = new ArrayList<>();
        List<BuildId> cancellingBuilds = new ArrayList<>();
        for (Run run : getLedger().getSessionRuns(heartbeat.session())) {
            (run.isRunning() ? runningBuilds : cancellingBuilds).add(run.getId());
        }
        stream.sendMessage(new CoordinatorMessage.GrantLease(
                heartbeat.session(),
                heartbeat.sentAtMs(),
                session.leaseMs(),
                getLastBuildId(),
                runningBuilds,
                cancellingBuilds));
        Set<BuildId> knownBuilds = new HashSet<>(heartbeat.knownBuilds());
        List<BuildId> absentBuilds =
                runningBuilds.stream().filter(id -> !knownBuilds.contains(id)).toList();
        for (BuildId id : attachment.retries().selectBuilds(absentBuilds, new BuildId(lastBuildIdAtArrival))) {
            sendStart(stream, Objects.requireNonNull(getLedger().findRun(id)));
        }
    }

    BuildReport correctReport(Run run, BuildReport report) {
        BuildReport corrected = addedDependencies.correctReport(run, report);
        return store.getView().getRulesVersion() >= RulesVersion.V6
                ? corrected
                : corrected.withTestResults(corrected.testResults().withCommandDigest(""));
    }

    boolean supportsSessionLimits() {
        return store.getView().getRulesVersion() >= RulesVersion.V5;
    }

    boolean supportsTestResults() {
        return store.getView().getRulesVersion() >= RulesVersion.V5;
    }

    public RunInputs getRunInputs() {
        return addedDependencies;
    }

    long getLastBuildId() {
        return store.getView().getLastBuildId();
    }

    public ClusterLedger getLedger() {
        return store.getView().getLedger().getCluster();
    }

    private @Nullable Attachment findAttachment(WorkerStream stream, SessionId session) {
        Attachment attachment = attachmentsByStream.get(stream);
        return attachment != null && attachment.session().equals(session) ? attachment : null;
    }

    private void sendStart(WorkerStream stream, Run run) {
        try {
            if (!unstartableBuilds.contains(run.getId())) {
                sendRequest(stream, run);
            }
        } catch (RuntimeException | StackOverflowError e) {
            // Every coordinator would fail on the same run, so only that run may stop.
            LOGGER.error(
                    "Build {} of {} will not start: its request cannot be sent",
                    run.getId(),
                    run.getSpec().head(),
                    e);
            schedulePreemption(run);
        }
    }

    private void sendRequest(WorkerStream stream, Run run) {
        BuildRequest complete = access.addAccess(addedDependencies.createRequest(run));
        if (complete.needsQueueSupport()
                && Objects.requireNonNull(attachmentsByStream.get(stream)).lacksQueueSupport()) {
            // The run was funded before the session's limits were known. The worker's report releases its slot.
            stream.sendMessage(new CoordinatorMessage.CancelBuild(run.getSpec().session(), run.getId()));
            return;
        }
        BuildRequestLimit.reduceRequest(complete)
                .ifPresentOrElse(
                        request -> stream.sendMessage(
                                new CoordinatorMessage.StartBuild(run.getSpec().session(), request)),
                        () -> {
                            LOGGER.warn(
                                    "Build {} of {} will not start: the payloads of its dependencies exceed {} bytes",
                                    run.getId(),
                                    run.getSpec().head(),
                                    BuildRequestLimit.MAX_DEPENDENCY_PAYLOAD_BYTES);
                            schedulePreemption(run);
                        });
    }

    /** A path that is funded again omits the dependencies that have landed since, so its request eventually fits. */
    private void schedulePreemption(Run run) {
        BuildId id = run.getId();
        unstartableBuilds.add(id);
        loop.scheduleTask(
                PREEMPTION_DELAY_MS,
                () -> loop.handleCompletion(
                        commands.executeCommand(Command.InQueue.addressCommand(
                                run.getLedger().getQueue(),
                                new Command.PreemptBuild(run.getSpec().build()))),
                        rejection -> unstartableBuilds.remove(id),
                        error -> unstartableBuilds.remove(id)));
    }
}
