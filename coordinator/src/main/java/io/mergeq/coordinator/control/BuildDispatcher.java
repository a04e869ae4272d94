package io.mergeq.coordinator.control;

import com.google.common.base.Utf8;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.Build;
import io.mergeq.core.BuildId;
import io.mergeq.core.BuildRequest;
import io.mergeq.core.BuildSpec;
import io.mergeq.core.BuildState;
import io.mergeq.core.Command;
import io.mergeq.core.QueueEvent;
import io.mergeq.core.SessionId;
import io.mergeq.core.SlotLedger;
import io.mergeq.core.WorkerSession;
import io.mergeq.git.GitChange;
import io.mergeq.protocol.loop.EventLoop;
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
final class BuildDispatcher {
    /** Keeps a build request within gRPC's message limit and a worker's heap, with a head as large as a log entry. */
    private static final int MAX_DEPENDENCY_PAYLOAD_BYTES = 8 << 20;

    private static final long PREEMPTION_DELAY_MS = 30_000;
    private static final Logger LOGGER = LoggerFactory.getLogger(BuildDispatcher.class);

    private final EventLoop loop;

    private record Attachment(SessionId session, StartRetries retries) {}

    private final QueueStore store;
    private final CommandExecutor commands;
    private final Set<BuildId> oversizedBuilds = new HashSet<>();
    private final Map<SessionId, WorkerStream> streamsBySession = new HashMap<>();
    private final Map<WorkerStream, Attachment> attachmentsByStream = new HashMap<>();

    BuildDispatcher(EventLoop loop, QueueStore store, CommandExecutor commands) {
        this.loop = loop;
        this.store = store;
        this.commands = commands;
    }

    void attachStream(SessionId session, WorkerStream stream) {
        if (findAttachment(stream, session) == null) {
            detachStream(stream);
            attachmentsByStream.put(stream, new Attachment(session, new StartRetries()));
        }
        streamsBySession.put(session, stream);
    }

    void detachStream(WorkerStream stream) {
        Attachment attachment = attachmentsByStream.remove(stream);
        if (attachment != null) {
            streamsBySession.remove(attachment.session(), stream);
        }
    }

    void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFunded funded) {
            WorkerStream stream = streamsBySession.get(funded.build().session());
            Build build = getLedger().findChargedBuild(funded.build().id());
            if (stream != null && build != null && isRunning(build)) {
                sendStart(stream, build);
            }
        } else if (event instanceof QueueEvent.BuildCancelRequested cancel) {
            BuildSpec build = cancel.build();
            WorkerStream stream = streamsBySession.get(build.session());
            if (stream != null) {
                stream.sendMessage(new CoordinatorMessage.CancelBuild(build.session(), build.id()));
            }
        }
    }

    /**
     * Sends the lease with the session's full build list, then the starts that {@link StartRetries} selects. The local
     * state must include every entry that was committed before {@code heartbeat} was sent.
     */
    void sendGrant(WorkerStream stream, WorkerMessage.Heartbeat heartbeat) {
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
                store.getView().getLastBuildId(),
                runningBuilds,
                cancellingBuilds));
        Set<BuildId> knownBuilds = new HashSet<>(heartbeat.knownBuilds());
        List<BuildId> absentBuilds =
                runningBuilds.stream().filter(id -> !knownBuilds.contains(id)).toList();
        for (BuildId id : attachment.retries().selectBuilds(absentBuilds)) {
            sendStart(stream, Objects.requireNonNull(getLedger().findChargedBuild(id)));
        }
    }

    SlotLedger getLedger() {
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
        BuildRequest request = store.createBuildRequest(build).mapPayloads(GitChange::removeAnalysis);
        if (isOversized(request)) {
            schedulePreemption(request);
        } else {
            stream.sendMessage(new CoordinatorMessage.StartBuild(build.getSpec().session(), request));
        }
    }

    /** A path that is funded again omits the dependencies that have landed since, so its request eventually fits. */
    private void schedulePreemption(BuildRequest request) {
        BuildId id = request.id();
        LOGGER.warn(
                "Build {} of {} will not start: the payloads of its dependencies exceed {} bytes",
                id,
                request.head().id(),
                MAX_DEPENDENCY_PAYLOAD_BYTES);
        oversizedBuilds.add(id);
        loop.scheduleTask(
                PREEMPTION_DELAY_MS,
                () -> loop.handleCompletion(
                        commands.executeCommand(new Command.PreemptBuild(id)),
                        rejection -> oversizedBuilds.remove(id),
                        error -> oversizedBuilds.remove(id)));
    }

    private static boolean isOversized(BuildRequest request) {
        long byteCount = 0;
        for (int index = 0;
                index < request.changes().size() - 1 && byteCount <= MAX_DEPENDENCY_PAYLOAD_BYTES;
                index++) {
            byteCount +=
                    Utf8.encodedLength(request.changes().get(index).payload().data());
        }
        return byteCount > MAX_DEPENDENCY_PAYLOAD_BYTES;
    }

    private static boolean isRunning(Build build) {
        return build.getRecord().state() == BuildState.RUNNING;
    }
}
