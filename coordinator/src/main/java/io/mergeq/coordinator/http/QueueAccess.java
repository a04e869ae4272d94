package io.mergeq.coordinator.http;

import com.google.common.collect.Streams;
import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.QueueNames;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.auth.RepositoryRights;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.queues.QueueDirectory;
import io.mergeq.coordinator.reporting.ChangeReader;
import io.mergeq.coordinator.storage.BuildOrigin;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.coordinator.storage.QueueLifetime;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Decides which queues a request may use. Every route gets its queue, its change, its build and its events from here. What a user may not read
 * is reported like what does not exist.
 *
 * <p>Each method blocks. A write consults the state thread, so that no read delays it. A read consults the read copy, which its route has brought up to date.
 */
final class QueueAccess {
    private final QueueService cluster;
    private final QueueDirectory directory;

    /**
     * A queue that the user may use. Of its {@code settings}, only the repository, the branch and the parent are current.
     *
     * @param isRemoved whether only its final changes remain. The cluster's {@code service} reads those, and must get no command
     */
    record Grant(QueueService service, QueueSettings settings, long firstSequence, Level level, boolean isRemoved) {
        QueueName getName() {
            return service.getQueueName();
        }

        boolean isAdministrator() {
            return level.includes(Level.ADMINISTER);
        }
    }

    QueueAccess(QueueService cluster, QueueDirectory directory) {
        this.directory = directory;
        this.cluster = cluster;
    }

    static boolean isReadable(RepositoryRights rights, QueueSettings settings) {
        return rights.getLevel(settings.repository()).includes(Level.READ);
    }

    /** Returns the one queue that the parameter {@code queue} names. It may have a pattern. */
    Grant openQueue(ApiCall call, Level level) {
        String name = call.getQueueParameter(QueueNames.DEFAULT);
        if (name.equals(QueueNames.ALL)) {
            throw ApiException.forField("queue", "must name one queue for this request, got *");
        }
        return openQueue(call, new QueueName(name), level);
    }

    Grant openQueue(ApiCall call, QueueName name, Level level) {

        Optional<QueueIdentity> queue = name.equals(QueueName.DEFAULT)
                ? Optional.of(QueueIdentity.DEFAULT)
                : readCluster(
                        call, view -> Optional.ofNullable(view.findQueue(name)).map(QueueIdentity::new));
        return queue.flatMap(found -> grantQueue(call, found, level))
                .orElseThrow(() -> createNotFoundError(call, name.value()));
    }

    /** Like {@link #openQueue(ApiCall, Level)}, for a request that a queue with a pattern cannot serve. */
    Grant openBranchQueue(ApiCall call, Level level) {
        Grant grant = openQueue(call, level);
        if (grant.settings().isPattern()) {
            throw ApiException.forField(
                    "queue",
                    "must name the queue of one branch, but " + grant.getName() + " has the pattern "
                            + grant.settings().branch() + "; 'mergeq queue list " + grant.getName()
                            + "' shows its queues");
        }
        return grant;
    }

    /** Returns the queue of the change {@code id}. It may have been removed. */
    Grant openQueueOf(ApiCall call, ChangeId id, Level level) {
        // A change moves from its queue to the history and never back, so this order of lookups cannot miss it.
        return grantQueueOf(call, id, readCluster(call, view -> findQueueOfPendingChange(view, id)), level);
    }

    /** Runs {@code action} on the queue of the change {@code id}, and again if that queue is removed meanwhile. */
    <T> T runInQueueOf(ApiCall call, ChangeId id, Grant queue, Function<Grant, T> action) {
        try {
            return action.apply(queue);
        } catch (ApiException | CompletionException e) {
            if (queue.isRemoved() || findVerdictInRemovedQueue(call, id).isEmpty()) {
                throw e;
            }
            return action.apply(openQueueOf(call, id, Level.READ));
        }
    }

    /** Returns the verdict of the change {@code id} if its queue has been removed, and the user may read it. */
    Optional<Verdict> findVerdictInRemovedQueue(ApiCall call, ChangeId id) {
        HistoryReader history = cluster.getHistory();
        return Optional.ofNullable(history.findChange(id))
                .filter(change -> Optional.ofNullable(history.findRemovedQueue(change))
                        .filter(queue -> isReadable(call.getRights(), queue.settings()))
                        .isPresent())
                .map(change -> change.outcome().verdict());
    }

    /** Returns the error of a write that names the change {@code id} of a removed queue. */
    static ApiException createFinalError(ChangeId id) {
        return new ApiException(ErrorCode.CHANGE_FINAL, "change " + id + " is final, and its queue has been removed");
    }

    /** Groups {@code ids} by their queues, in order. {@code errorHandler} receives those that are not found, or whose queue has been removed. */
    Map<Grant, List<ChangeId>> groupChanges(
            ApiCall call, List<ChangeId> ids, BiConsumer<ChangeId, ApiException> errorHandler) {
        List<Optional<QueueIdentity>> queues = readCluster(
                call,
                view -> ids.stream()
                        .map(id -> findQueueOfPendingChange(view, id))
                        .toList());
        Map<QueueName, Grant> grants = new HashMap<>();
        Map<Grant, List<ChangeId>> idsByQueue = new LinkedHashMap<>();
        Streams.forEachPair(ids.stream(), queues.stream(), (id, queue) -> {
            try {
                Grant grant = grantQueueOf(call, id, queue, Level.READ);
                if (grant.isRemoved()) {
                    throw createFinalError(id);
                }
                idsByQueue
                        .computeIfAbsent(
                                grants.computeIfAbsent(grant.getName(), unused -> grant), unused -> new ArrayList<>())
                        .add(id);
            } catch (ApiException e) {
                errorHandler.accept(id, e);
            }
        });
        return idsByQueue;
    }

    /** Returns the queues that the parameter {@code queue} selects, which is {@code defaultName} if it is absent. */
    QueueSelection selectQueues(ApiCall call, String defaultName) {
        String name = call.getQueueParameter(defaultName);
        return new QueueSelection(
                name,
                openQueues(call, name, Level.READ).stream().map(Grant::getName).toList());
    }

    /** Returns the queues that the parameter {@code queue} selects. The user must have {@code level} for each that is readable. */
    List<Grant> openQueues(ApiCall call, Level level) {
        return openQueues(call, call.getQueueParameter(QueueNames.DEFAULT), level);
    }

    private List<Grant> openQueues(ApiCall call, String name, Level level) {
        if (!name.equals(QueueNames.ALL)) {
            Grant grant = openQueue(call, new QueueName(name), level);
            if (!grant.settings().isPattern()) {
                return List.of(grant);
            }
        }
        return readCluster(
                        call,
                        view -> view.getQueues().stream()
                                .filter(queue ->
                                        QueueSelection.matchesQueue(name, queue.getName(), queue.getSettings()))
                                .map(QueueIdentity::new)
                                .toList())
                .stream()
                .flatMap(queue -> grantQueue(call, queue, level).stream())
                .toList();
    }

    int countReadableQueues(ApiCall call) {
        RepositoryRights rights = call.getRights();
        return readCluster(
                call,
                view -> rights.coversAllRepositories()
                        ? view.getQueues().size()
                        : (int) view.getQueues().stream()
                                .filter(queue -> isReadable(rights, queue.getSettings()))
                                .count());
    }

    /** Returns the removed queues that {@code selection} covers through {@code *} or a pattern, and that the user may read. */
    List<QueueLifetime> listRemovedQueues(ApiCall call, QueueSelection selection) {
        return selection.name().equals(QueueNames.DEFAULT)
                ? List.of()
                : cluster.getHistory().listRemovedQueues().stream()
                        .filter(queue -> !queue.name().value().equals(selection.name())
                                && isSelected(call, selection.name(), queue))
                        .toList();
    }

    /** Returns the parameter {@code queue}. It may name a removed queue or pattern while that has events after {@code afterSequence}. */
    String openEventSelection(ApiCall call, LongSupplier afterSequence) {
        try {
            return selectQueues(call, QueueNames.DEFAULT).name();
        } catch (ApiException e) {
            String name = call.getQueueParameter(QueueNames.DEFAULT);
            if (e.getCode() != ErrorCode.NOT_FOUND
                    || cluster.getHistory().listRemovedQueues().stream()
                            .noneMatch(queue -> isSelected(call, name, queue)
                                    && queue.getEnd().eventSequence() > afterSequence.getAsLong())) {
                throw e;
            }
            return name;
        }
    }

    /** Returns a filter of the events that the parameter {@code queue} selects. It caches its lookups, so it serves one page. */
    Predicate<LoggedEvent> selectEvents(ApiCall call, String name) {
        boolean selectsAll = name.equals(QueueNames.ALL);
        if (selectsAll && call.getRights().coversAllRepositories()) {
            return event -> true;
        }
        Map<QueueName, List<QueueLifetime>> lifetimesByName = new HashMap<>();
        return event -> {
            QueueName queue = event.findSubjectQueue();
            if (queue == null) {
                return selectsAll || name.equals(QueueNames.DEFAULT);
            } else if (queue.equals(QueueName.DEFAULT) || name.equals(QueueNames.DEFAULT)) {
                return queue.equals(QueueName.DEFAULT) && isDefaultQueueSelected(call, name);
            }
            // A queue may have been removed and added again since the lookup.
            if (event.isQueueUpdate()) {
                lifetimesByName.remove(queue);
            }
            return isSelectedAt(
                    call,
                    name,
                    lifetimesByName.computeIfAbsent(queue, cluster.getHistory()::listLifetimes),
                    event.sequence());
        };
    }

    /** Returns whether the user may read the log of the build or run {@code id}. It needs a quorum only if this node does not know the build. */
    boolean isBuildReadable(ApiCall call, BuildId id) {
        if (call.getRights().coversAllRepositories()) {
            return true;
        }
        if (id.value() > readCluster(call, ClusterView::getLastBuildId)) {
            awaitCurrentState();
        }
        BuildOrigin origin = cluster.getHistory().getBuildOrigin(id);
        return origin.queue().equals(QueueName.DEFAULT)
                ? isDefaultQueueSelected(call, QueueNames.ALL)
                : isSelectedAt(
                        call,
                        QueueNames.ALL,
                        cluster.getHistory().listLifetimes(origin.queue()),
                        origin.eventSequence());
    }

    /** Throws unless the user may read every queue that the cluster has ever had. */
    void requireWholeHistory(ApiCall call) {
        if (call.getRights().coversAllRepositories()) {
            return;
        }
        awaitCurrentState();
        if (!cluster.getHistory().listControlEvents(null, Integer.MAX_VALUE).items().stream()
                .allMatch(selectEvents(call, QueueNames.ALL))) {
            throw new ApiException(
                    ErrorCode.PERMISSION_DENIED,
                    "the cluster has data of queues that user " + call.getUserName()
                            + " may not read; use the token of an administrator of the users file");
        }
    }

    private record QueueIdentity(QueueName name, QueueSettings settings, long firstSequence, boolean isRemoved) {
        /** The repository and the branch of the default queue never change, so its requests need no lookup. */
        static final QueueIdentity DEFAULT = new QueueIdentity(QueueName.DEFAULT, QueueSettings.INITIAL, 0, false);

        QueueIdentity(QueueView queue) {
            this(queue.getName(), queue.getSettings(), queue.getFirstSequence(), false);
        }

        QueueIdentity(QueueLifetime removed) {
            this(removed.name(), removed.settings(), 0, true);
        }
    }

    private Grant grantQueueOf(ApiCall call, ChangeId id, Optional<QueueIdentity> pendingQueue, Level level) {
        return pendingQueue
                .or(() -> findQueueOfFinalChange(call, id))
                .flatMap(queue -> grantQueue(call, queue, level))
                .orElseThrow(() -> ChangeReader.createNotFoundError(id));
    }

    private static Optional<QueueIdentity> findQueueOfPendingChange(ClusterView view, ChangeId id) {
        return Optional.ofNullable(view.findQueueOf(id)).map(QueueIdentity::new);
    }

    private Optional<QueueIdentity> findQueueOfFinalChange(ApiCall call, ChangeId id) {
        FinalChange change = cluster.getHistory().findChange(id);

        if (change == null || change.queue().equals(QueueName.DEFAULT)) {
            return Optional.ofNullable(change).map(unused -> QueueIdentity.DEFAULT);
        }
        Optional<QueueIdentity> current = readCluster(
                call,
                view -> Optional.ofNullable(view.findQueue(change.queue()))
                        .filter(queue -> change.outcome().sequence() >= queue.getFirstSequence())
                        .map(QueueIdentity::new));
        // The history learns of a removal before the read copy does.
        return Optional.ofNullable(cluster.getHistory().findRemovedQueue(change))
                .map(QueueIdentity::new)
                .or(() -> current);
    }

    private static boolean isDefaultQueueSelected(ApiCall call, String selection) {
        return QueueSelection.matchesQueue(selection, QueueName.DEFAULT, QueueSettings.INITIAL)
                && isReadable(call.getRights(), QueueSettings.INITIAL);
    }

    private static boolean isSelected(ApiCall call, String selection, QueueLifetime queue) {
        return QueueSelection.matchesQueue(selection, queue.name(), queue.settings())
                && isReadable(call.getRights(), queue.settings());
    }

    /** Applies {@link #isSelected} to that of {@code lifetimes} which has the event {@code eventSequence}. */
    private static boolean isSelectedAt(
            ApiCall call, String selection, List<QueueLifetime> lifetimes, long eventSequence) {
        return lifetimes.stream()
                .filter(queue ->
                        queue.end() == null || eventSequence <= queue.getEnd().eventSequence())
                .limit(1)
                .anyMatch(queue -> isSelected(call, selection, queue));
    }

    private Optional<Grant> grantQueue(ApiCall call, QueueIdentity queue, Level requiredLevel) {
        QueueName name = queue.name();
        Level level = call.getRights().getLevel(queue.settings().repository());
        if (!level.includes(Level.READ)) {
            return Optional.empty();
        }
        if (!level.includes(requiredLevel)) {
            throw new ApiException(
                    ErrorCode.PERMISSION_DENIED,
                    requiredLevel == Level.ADMINISTER
                            ? "controls require the role administrator, which user " + call.getUserName() + " lacks"
                            : "user " + call.getUserName() + " may only read the repository of queue " + name);
        }
        if (call.concernsChanges() && !queue.isRemoved()) {
            directory.requireCurrentQueue(name, call.isWrite());
        }
        return Optional.of(new Grant(
                name.equals(QueueName.DEFAULT) || queue.isRemoved() ? cluster : cluster.forQueue(name),
                queue.settings(),
                queue.firstSequence(),
                level,
                queue.isRemoved()));
    }

    private void awaitCurrentState() {
        cluster.readState(QueueView::getTimeMs).join();
    }

    private <T> T readCluster(ApiCall call, Function<ClusterView, T> reader) {
        return (call.isWrite()
                        ? cluster.readState(queue -> reader.apply(queue.getCluster()))
                        : cluster.readCopy((queue, submissions) -> reader.apply(queue.getCluster())))
                .join();
    }

    private static ApiException createNotFoundError(ApiCall call, String name) {
        return new ApiException(new ApiError(
                ErrorCode.NOT_FOUND,
                "queue " + name + " does not exist, or user " + call.getUserName()
                        + " may not read its repository; see 'mergeq queue list'",
                "queue",
                null));
    }
}
