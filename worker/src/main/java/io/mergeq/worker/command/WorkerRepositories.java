package io.mergeq.worker.command;

import com.google.common.io.MoreFiles;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.config.SandboxConfig;
import io.mergeq.config.WorkerRepositoryConfig;
import io.mergeq.core.model.BuildSource;
import io.mergeq.git.CloneLimiter;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.PushAccessCheck;
import io.mergeq.sandbox.FileTrees;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The repositories of a worker. The cluster's own is always open. Another one keeps its mirror while a build or a workspace
 * retains it, so the bound on workspaces also bounds the mirrors. Thread-safe.
 */
final class WorkerRepositories {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerRepositories.class);
    private static final String MIRROR_NAME = "mirror.git";

    private final BuildConfig config;
    private final Path directory;
    private final Sandbox sandbox;
    private final Services services;
    private final WorkerRepository ownRepository;
    private final Map<String, Entry> entriesById = new HashMap<>();
    private volatile WorkerRepository.RemoteCheck ownPushCheck = () -> {};
    private volatile Function<String, CloneLimiter> cloneLimiters = url -> CloneLimiter.NONE;

    /**
     * What each repository gets.
     *
     * @param primaries maps {@link BuildSource#repository} to the copy that the coordinators read
     * @param checksAccount see {@link PushAccessCheck#hasPushCredential}
     */
    record Services(
            Function<String, PrimaryRepository> primaries, boolean checksAccount, Supplier<Executor> fetchThreads) {}

    private static final class Entry {
        /** Guarded by the enclosing instance. */
        int referenceCount;

        /** Guarded by this entry, because opening a mirror may take long. */
        @Nullable
        WorkerRepository repository;
    }

    WorkerRepositories(BuildConfig config, Path dataDirectory, Services services) throws IOException {
        this.config = config;
        this.directory = getMirrorsDirectory(dataDirectory);
        this.services = services;
        this.sandbox = Sandbox.open(config.sandbox(), dataDirectory);
        this.ownRepository = new WorkerRepository(
                config.repositoryUrl(),
                Mirror.open(dataDirectory.resolve(MIRROR_NAME), config.repositoryUrl(), config.maxReadsPerSecond()),
                services.primaries().apply(""),
                sandbox,
                services.fetchThreads().get(),
                () -> ownPushCheck.checkRemote());
    }

    void requireOwnPushCheck() {
        ownPushCheck = createPushCheck(config.repositoryUrl(), "build.repository_url");
    }

    /** {@code limiters} maps the URL of a remote to its limiter. This call must precede the first fetch. */
    void limitClones(Function<String, CloneLimiter> limiters) {
        cloneLimiters = limiters;
        ownRepository.mirror().limitClones(limiters.apply(ownRepository.url()));
    }

    WorkerRepository getOwnRepository() {
        return ownRepository;
    }

    static Path getMirrorsDirectory(Path dataDirectory) {
        return dataDirectory.resolve("mirrors");
    }

    /** Keeps the mirror of {@code key} until a matching call of {@link #releaseRepository}. */
    synchronized void retainRepository(CheckoutKey key) {
        entriesById.computeIfAbsent(key.repositoryId(), unused -> new Entry()).referenceCount++;
    }

    /** Deletes the mirror of {@code key} with its last reference. */
    void releaseRepository(CheckoutKey key) throws InterruptedException {
        String id = key.repositoryId();
        Path trash = directory.resolve("deleted-" + UUID.randomUUID());
        try {
            synchronized (this) {
                if (--getEntry(key).referenceCount > 0) {
                    return;
                }
                entriesById.remove(id);
                if (id.isEmpty() || Files.notExists(directory.resolve(id))) {
                    return;
                }
                // The next build may create the mirror again before the deletion ends.
                Files.move(directory.resolve(id), trash);
            }
            FileTrees.deletePaths(trash);
        } catch (IOException e) {
            LOGGER.warn("Cannot delete the mirror {}: {}", directory.resolve(id), e.toString());
        }
    }

    /** Deletes the mirrors that nothing retains, which only a crash leaves. No build may be running. */
    synchronized void deleteUnusedMirrors() throws IOException {
        try {
            for (Path path : Files.exists(directory) ? MoreFiles.listFiles(directory) : List.<Path>of()) {
                if (!entriesById.containsKey(path.getFileName().toString())) {
                    FileTrees.deletePaths(path);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while deleting the mirrors in " + directory);
        }
    }

    /** Gives the URLs from which this worker fetches the rights of their repositories, because the coordinators do not know them. */
    BuildSource addOwnUrls(BuildSource source) {
        BuildSource.Access access = source.access();
        return source.withAccess(
                access.withKeys(addOwnKeys(access.forbiddenRepositories()), addOwnKeys(access.readableRepositories())));
    }

    private List<String> addOwnKeys(List<String> keys) {
        List<String> allKeys = new ArrayList<>(keys);
        if (keys.contains(BuildSource.Access.OWN_REPOSITORY)) {
            allKeys.add(RepositoryUrls.computePathKey(config.repositoryUrl()));
        }
        for (WorkerRepositoryConfig repository : config.repositories()) {
            if (keys.contains(RepositoryUrls.computePathKey(repository.url()))) {
                repository.fetchUrl().map(RepositoryUrls::computePathKey).ifPresent(allKeys::add);
            }
        }
        return allKeys;
    }

    /** Returns the repository of {@code source}, which the caller must have retained. It does not contact the remote. */
    WorkerRepository openRepository(BuildSource source) throws IOException {
        if (source.repository().isEmpty()) {
            return ownRepository;
        }
        CheckoutKey key = CheckoutKey.fromSource(source);
        Optional<WorkerRepositoryConfig> settings = config.findRepository(source.repository());
        String url = settings.flatMap(WorkerRepositoryConfig::fetchUrl)
                .orElse(
                        source.access().url().isEmpty()
                                ? source.repository()
                                : source.access().url());
        Entry entry = getEntry(key);
        synchronized (entry) {
            WorkerRepository previous = entry.repository;
            if (previous != null && previous.url().equals(url)) {
                return previous;
            }
            Mirror mirror = previous == null
                    ? Mirror.open(
                            directory.resolve(key.repositoryId()).resolve(MIRROR_NAME), url, config.maxReadsPerSecond())
                    : previous.mirror();
            if (previous != null) {
                mirror.replaceRemoteUrl(url);
            }
            mirror.limitClones(cloneLimiters.apply(url));
            WorkerRepository repository = new WorkerRepository(
                    url,
                    mirror,
                    services.primaries().apply(source.repository()),
                    sandbox.replaceAdditions(settings.map(WorkerRepositoryConfig::sandboxAdditions)
                            .orElse(SandboxConfig.DEFAULT)),
                    services.fetchThreads().get(),
                    createPushCheck(url, "its worker_url"));
            entry.repository = repository;
            return repository;
        }
    }

    /** A worker checks the cluster's own repository at its start if that answers, and learns of the others only with their builds. */
    private WorkerRepository.RemoteCheck createPushCheck(String url, String settingName) {
        AtomicBoolean hasPassed = new AtomicBoolean();
        return () -> {
            try {
                if (!hasPassed.get() && PushAccessCheck.hasPushCredential(url, services.checksAccount())) {
                    throw new GitException("this worker can push to " + Git.redactCredentials(url) + "; give "
                            + settingName + " and the worker's account only a read-only token or deploy key");
                }
            } catch (GitException e) {
                throw e;
            } catch (IOException e) {
                throw new GitException("cannot verify that this worker is unable to push: " + e.getMessage());
            }
            hasPassed.set(true);
        };
    }

    private synchronized Entry getEntry(CheckoutKey key) {
        return Objects.requireNonNull(entriesById.get(key.repositoryId()));
    }
}
