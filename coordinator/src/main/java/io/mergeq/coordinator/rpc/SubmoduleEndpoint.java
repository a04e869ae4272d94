package io.mergeq.coordinator.rpc;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.coordinator.QueueService;
import io.mergeq.git.SubmoduleMirrors;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitRequest;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitResponse;
import io.mergeq.protocol.session.SubmoduleServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;

/** Tells workers whether a submodule beside the primary repository has a commit that their own remote lacks. */
public final class SubmoduleEndpoint extends SubmoduleServiceGrpc.SubmoduleServiceImplBase implements AutoCloseable {
    private static final Pattern COMMIT = Pattern.compile("[0-9a-f]{40}");

    private final QueueService service;
    private final RepositoryCatalog catalog;
    private final Path scratchDirectory;

    /** One for each repository, so that a slow remote delays no other's questions. */
    private final LoadingCache<String, Executor> executors =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(this::createExecutor));

    private final ExecutorService threads = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("mergeq-submodules")
            .setDaemon(true)
            .build());

    /** Every build repeats its question until its mirror has caught up. */
    private final Cache<FindCommitRequest, FindCommitResponse> presentCommits = CacheBuilder.newBuilder()
            .maximumSize(1_000)
            .expireAfterWrite(Duration.ofMinutes(10))
            .build();

    public SubmoduleEndpoint(QueueService service, RepositoryCatalog catalog, Path scratchDirectory) {
        this.service = service;
        this.catalog = catalog;
        this.scratchDirectory = scratchDirectory;
    }

    @Override
    public void findCommit(FindCommitRequest request, StreamObserver<FindCommitResponse> observer) {
        // Any other URL could name another host.
        if (!COMMIT.matcher(request.getCommit()).matches()
                || !request.getUrlsList().stream().allMatch(SubmoduleMirrors::isRelativeUrl)) {
            observer.onError(Status.INVALID_ARGUMENT
                    .withDescription("expected relative urls and a full commit id")
                    .asException());
            return;
        }
        Context call = Context.current();
        executors.getUnchecked(request.getRepository()).execute(() -> {
            if (!call.isCancelled()) {
                FindCommitResponse cached = presentCommits.getIfPresent(request);
                observer.onNext(cached != null ? cached : readRemote(request));
                observer.onCompleted();
            }
        });
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    /** A worker must not choose the server that this coordinator contacts. */
    private String findUrl(String repository) throws IOException {
        if (!repository.isEmpty()
                && !service.readState(view -> view.getCluster().getQueues().stream()
                                .anyMatch(queue ->
                                        queue.getSettings().repository().equals(repository)))
                        .join()) {
            throw new IOException("no queue has the repository " + repository);
        }
        return catalog.getConfig(repository).url();
    }

    private Executor createExecutor() {
        return MoreExecutors.newSequentialExecutor(threads);
    }

    private FindCommitResponse readRemote(FindCommitRequest request) {
        try {
            FindCommitResponse response = FindCommitResponse.newBuilder()
                    .setIsPresent(SubmoduleMirrors.hasRemoteCommit(
                            findUrl(request.getRepository()),
                            request.getUrlsList(),
                            request.getCommit(),
                            scratchDirectory.resolve(RepositoryUrls.createFileName(request.getRepository()))))
                    .build();
            if (response.getIsPresent()) {
                presentCommits.put(request, response);
            }
            return response;
        } catch (IOException | CompletionException e) {
            return FindCommitResponse.newBuilder()
                    .setError(String.valueOf(e.getMessage()))
                    .build();
        }
    }
}
