package io.mergeq.coordinator.lease;

import io.mergeq.coordinator.BuildRequestLimit;
import io.mergeq.coordinator.routing.CommandExecutor;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.WorkerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

    private record Attachment(SessionId session, StartRetries retries) {}

    private final EventLoop loop;
    private final QueueStore store;
    private final CommandExecutor commands;
    private final AddedDependencies addedDependencies;
    private final Set<BuildId> oversizedBuilds = new HashSet<>();
    private final Map<SessionId, WorkerStream> streamsBySession = new HashMap<>();
    private final Map<WorkerStream, Attachment> attachmentsByStream = new HashMap<>();

    public BuildDispatcher(EventLoop loop, QueueStore store, CommandExecutor commands) {
        this.loop = loop;
        this.store = store;
        this.commands = commands;
        this.addedDependencies = new AddedDependencies(store);
    }

    public void attachStream(SessionId session, WorkerStream stream) {
        if (findAttachment(stream, session) == null) {
            detachStream(stream);
            attachmentsByStream.put(stream, new Attachment(session, new StartRetries()));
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
        if (event instanceof QueueEvent.BuildFunded funded) {
            dispatchStart(funded.build());
        } else if (event instanceof QueueEvent.BuildCancelRequested cancel
                && cancel.build().job() == null) {
            dispatchCancel(cancel.build());
        } else if (event instanceof QueueEvent.JobUpdated updated) {
            if (updated.run().state() == BuildState.RUNNING) {
                dispatchStart(updated.run().spec());
            } else if (updated.run().state() == BuildState.CANCELLING) {
                dispatchCancel(updated.run().spec());
            }
        }
    }

    private void dispatchStart(BuildSpec spec) {
        WorkerStream stream = streamsBySession.get(spec.session());
        Build build = getLedger().findChargedBuild(spec.id());
        if (stream != null && build != null && isRunning(build) && !build.hasJobs()) {
            sendStart(stream, build);
        }
    }

    private void dispatchCancel(BuildSpec spec) {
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
        for (Build build : getLedger().getSessionBuilds(heartbeat.session())) {
            (isRunning(build) ? runningBuilds : cancellingBuilds).add(build.getId());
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
            sendStart(stream, Objects.requireNonNull(getLedger().findChargedBuild(id)));
        }
    }

    BuildReport correctReport(Build build, BuildReport report) {
        return addedDependencies.correctReport(build, report);
    }

    long getLastBuildId() {
        return store.getView().getLastBuildId();
    }

    int getRulesVersion() {
        return store.getView().getRulesVersion();
    }

    public SlotLedger getLedger() {
        return store.getView().getLedger();
    }

    private @Nullable Attachment findAttachment(WorkerStream stream, SessionId session) {
        Attachment attachment = attachmentsByStream.get(stream);
        return attachment != null && attachment.session().equals(session) ? attachment : null;
    }

    private void sendStart(WorkerStream stream, Build build) {
        if (oversizedBuilds.contains(build.getId())) {
            return;
        }
        BuildRequestLimit.reduceRequest(addedDependencies.createRequest(build))
                .ifPresentOrElse(
                        request -> stream.sendMessage(new CoordinatorMessage.StartBuild(
                                build.getSpec().session(), request)),
                        () -> schedulePreemption(build));
    }

    /** A path that is funded again omits the dependencies that have landed since, so its request eventually fits. */
    private void schedulePreemption(Build build) {
        BuildId id = build.getId();
        LOGGER.warn(
                "Build {} of {} will not start: the payloads of its dependencies exceed {} bytes",
                id,
                build.getSpec().head(),
                BuildRequestLimit.MAX_DEPENDENCY_PAYLOAD_BYTES);
        oversizedBuilds.add(id);
        loop.scheduleTask(
                PREEMPTION_DELAY_MS,
                () -> loop.handleCompletion(
                        commands.executeCommand(new Command.PreemptBuild(
                                Objects.requireNonNullElse(build.getSpec().parent(), id))),
                        rejection -> oversizedBuilds.remove(id),
                        error -> oversizedBuilds.remove(id)));
    }

    private static boolean isRunning(Build build) {
        return build.getRecord().state() == BuildState.RUNNING;
    }
}
