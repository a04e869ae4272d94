package io.mergeq.coordinator;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.backup.RestoredQueue;
import io.mergeq.coordinator.landing.FenceGuard;
import io.mergeq.coordinator.landing.ForeignFences;
import io.mergeq.coordinator.landing.LandingQueue;
import io.mergeq.coordinator.landing.QueueLineage;
import io.mergeq.coordinator.pullrequests.GitCredentialRefresher;
import io.mergeq.coordinator.queues.NodeDirectories;
import io.mergeq.coordinator.storage.QueueHistory;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.Fence;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.RemoteRefs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes the fence for a restored queue before its cluster starts, so that a surviving cluster lands nothing after the restore. */
public final class RestoredFence {
    private RestoredFence() {}

    /**
     * Takes the configured fence, and the other possible one if a predecessor owns it. That predecessor had another connection to a
     * code host than {@code config}. Returns the refs, which are none for a cluster that does not land in a repository.
     *
     * @throws GitException if the remote is unavailable, refuses the push, or belongs to another cluster
     * @throws io.mergeq.codehost.CodeHostException if the code host issues no credentials
     */
    public static List<String> takeFences(RestoredQueue queue, CoordinatorConfig config, InstantSource clock)
            throws IOException {
        Optional<RepositoryConfig> configured = config.repository().filter(present -> !present.isShadow());
        if (configured.isEmpty()) {
            return List.of();
        }
        Mirror mirror = openMirror(config, "", configured.get());
        List<String> fenceRefs =
                new ArrayList<>(takeQueueFences(queue, QueueName.DEFAULT, configured.get(), mirror, clock));
        fenceRefs.addAll(takeUnknownFences(queue, configured.get(), mirror, clock));
        return fenceRefs;
    }

    /**
     * Follows {@link #takeFences}, for all other queues. It returns the error of each queue whose fence it could not take,
     * so that an operator can continue without those. The leader takes them once it can.
     */
    public static Map<String, String> takeOtherFences(
            RestoredQueue queue, CoordinatorConfig config, Path configFile, InstantSource clock) {
        Map<String, String> errorsByQueue = new TreeMap<>();
        if (config.repository().isEmpty()) {
            return errorsByQueue;
        }
        RepositoryCatalog catalog = new RepositoryCatalog(config.repository().get(), Optional.of(configFile));
        Map<String, List<QueueView>> queuesByRepository = queue.getStore().getView().getCluster().getQueues().stream()
                .filter(view -> !view.getName().equals(QueueName.DEFAULT))
                .collect(Collectors.groupingBy(view -> view.getSettings().repository()));
        queuesByRepository.forEach((id, views) -> {
            try {
                RepositoryConfig repository = catalog.getConfig(id);
                Mirror mirror = openMirror(config, id, repository);
                mirror.listRemoteRefs("HEAD");
                for (QueueView view :
                        Iterables.filter(views, other -> !other.getSettings().isPattern())) {
                    try {
                        takeQueueFences(
                                queue,
                                view.getName(),
                                repository,
                                mirror.withRefs(QueueRefs.fromSettings(view.getSettings())),
                                clock);
                    } catch (GitException e) {
                        errorsByQueue.put(view.getName().value(), String.valueOf(e.getMessage()));
                    }
                }
                if (!id.isEmpty()) {
                    takeUnknownFences(queue, repository, mirror, clock);
                }
            } catch (IOException | CodeHostException e) {
                views.forEach(
                        view -> errorsByQueue.putIfAbsent(view.getName().value(), String.valueOf(e.getMessage())));
            }
        });
        return errorsByQueue;
    }

    private static Mirror openMirror(CoordinatorConfig config, String id, RepositoryConfig repository)
            throws IOException {
        // The coordinator's mirror can still have the landings that a force-push has removed.
        Mirror mirror =
                Mirror.open(new NodeDirectories(config.dataDirectory()).getMirrorDirectory(id), repository.url());
        if (repository.codeHost().isPresent()) {
            GitCredentialRefresher.installCredentials(
                    CodeHosts.createClient(repository.codeHost().get(), repository.landing()), repository, mirror);
        }
        return mirror;
    }

    private static List<String> takeQueueFences(
            RestoredQueue queue, QueueName name, RepositoryConfig repository, Mirror mirror, InstantSource clock)
            throws GitException {
        StoredQueue stored = new StoredQueue(queue.getStore(), name);
        String clusterLineage = CoordinatorConfig.getLineage(queue.getMetadata().clusterId());
        String lineage = QueueLineage.computeLineage(
                clusterLineage, name, stored.readState((view, submissions) -> view.getFirstSequence()));
        LandingOptions options = LandingOptions.fromConfig(repository).forQueue(mirror.getRefs());
        Set<String> fenceRefs = new LinkedHashSet<>();
        for (String fenceRef : Lists.transform(LandingConfig.FENCE_REFS, mirror.getRefs()::getFenceRef)) {
            Optional<FenceOwner> predecessor = FenceOwner.readOwner(
                            mirror,
                            RemoteRefs.readRefsWithOptionalMainline(mirror, fenceRef)
                                    .fence())
                    .filter(owner -> QueueLineage.isOfCluster(owner, clusterLineage));
            if (predecessor.isPresent()) {
                queue.startEpochAfter(predecessor.get().epoch());
                fenceRefs.add(fenceRef);
            }
        }
        fenceRefs.add(options.fenceRef());
        for (String fenceRef : fenceRefs) {
            new FenceGuard(stored, mirror, new LandingOptions(options.commits(), fenceRef), lineage)
                    .claimBeforeStart(clock);
        }
        return List.copyOf(fenceRefs);
    }

    /** Takes the fences that the old cluster holds in the repository of {@code mirror} for queues that the backup lacks, and returns their refs. */
    private static List<String> takeUnknownFences(
            RestoredQueue queue, RepositoryConfig repository, Mirror mirror, InstantSource clock) throws GitException {
        String clusterLineage = CoordinatorConfig.getLineage(queue.getMetadata().clusterId());
        List<String> fenceRefs = new ArrayList<>();
        for (Map.Entry<String, Fence> entry :
                ForeignFences.readAllFences(mirror).entrySet()) {
            FenceOwner owner = entry.getValue().owner();
            ClusterView cluster = queue.getStore().getView().getCluster();
            if (owner != null
                    && QueueLineage.isOfCluster(owner, clusterLineage)
                    && QueueLineage.findQueue(cluster, clusterLineage, owner.lineage())
                            .isEmpty()) {
                queue.startEpochAfter(owner.epoch());
                new FenceOwner(
                                QueueLineage.getPlaceholderLineage(clusterLineage),
                                queue.getStore().getView().getCluster().getEpoch())
                        .claimFence(
                                mirror,
                                new LandingOptions(
                                        LandingOptions.fromConfig(repository).commits(), entry.getKey()),
                                new RemoteRefs(
                                        "",
                                        RemoteRefs.NO_COMMIT,
                                        entry.getValue().commit()),
                                clock.instant().getEpochSecond());
                fenceRefs.add(entry.getKey());
            }
        }
        return fenceRefs;
    }

    /** The state of a cluster that has not started. A claim only reads it. */
    private record StoredQueue(QueueStore store, QueueName name) implements LandingQueue {
        @Override
        public Stream<FinalChange> streamLandedChanges() {
            return new QueueHistory(store.getHistory(), name).streamLandedChanges();
        }

        @Override
        public <T> T readState(Reader<T> reader) {
            return reader.readState(
                    QueueService.requireQueue(store.getView().getCluster(), name),
                    id -> Objects.requireNonNull(store.getSubmissionView(name).findSubmission(id)));
        }

        @Override
        public boolean executeCommand(MainlineCommand command) {
            throw new UnsupportedOperationException("a stopped cluster cannot commit " + command);
        }

        @Override
        public void executeCommands(List<MainlineCommand> commands) {
            commands.forEach(this::executeCommand);
        }
    }
}
