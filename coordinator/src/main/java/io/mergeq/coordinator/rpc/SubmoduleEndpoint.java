package io.mergeq.coordinator.rpc;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.pullrequests.GitCredentialRefresher;
import io.mergeq.git.PrimaryReader;
import io.mergeq.git.SubmoduleMirrors;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitRequest;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitResponse;
import io.mergeq.protocol.session.SubmoduleProto.FindLfsObjectRequest;
import io.mergeq.protocol.session.SubmoduleProto.ListTagsRequest;
import io.mergeq.protocol.session.SubmoduleProto.ListTagsResponse;
import io.mergeq.protocol.session.SubmoduleServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Tells workers what the primary repository has and their own remote lacks: a commit of a submodule, a Git LFS object or tags. */
public final class SubmoduleEndpoint extends SubmoduleServiceGrpc.SubmoduleServiceImplBase implements AutoCloseable {
    private static final Pattern COMMIT = Pattern.compile("[0-9a-f]{40}");
    private static final Pattern LFS_OID = Pattern.compile("[0-9a-f]{64}");

    private final QueueService service;
    private final RepositoryCatalog catalog;
    private final Path scratchDirectory;

    /** Two for each repository, so that a slow remote delays no other's questions, and a search for an object no listing of tags. */
    private final LoadingCache<String, Executor> executors =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(this::createExecutor));

    private final ExecutorService threads = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("mergeq-submodules")
            .setDaemon(true)
            .build());

    /** Every build repeats its question until its mirror has caught up. */
    private final Cache<Message, FindCommitResponse> presentObjects = CacheBuilder.newBuilder()
            .maximumSize(1_000)
            .expireAfterWrite(Duration.ofMinutes(10))
            .build();

    /** A client keeps its token until that expires. */
    private final LoadingCache<RepositoryConfig, CodeHost> codeHosts = CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofHours(1))
            .build(CacheLoader.from(
                    config -> CodeHosts.createClient(config.codeHost().orElseThrow(), config.landing())));

    /** Only the executor for the tags of its repository uses a reader. */
    private final Map<String, PrimaryReader> readersByRepository = new ConcurrentHashMap<>();

    private interface PresenceTest {
        boolean isPresent() throws IOException;
    }

    public SubmoduleEndpoint(QueueService service, RepositoryCatalog catalog, Path scratchDirectory) {
        this.service = service;
        this.catalog = catalog;
        this.scratchDirectory = scratchDirectory;
    }

    @Override
    public void findCommit(FindCommitRequest request, StreamObserver<FindCommitResponse> observer) {
        if (validateRequest(COMMIT.matcher(request.getCommit()).matches(), request.getUrlsList(), observer)) {
            PresenceTest test = () -> SubmoduleMirrors.hasRemoteCommit(
                    findUrl(request.getRepository()),
                    request.getUrlsList(),
                    request.getCommit(),
                    scratchDirectory.resolve(RepositoryUrls.createFileName(request.getRepository())));
            sendResponse("objects " + request.getRepository(), observer, () -> findObject(request, test));
        }
    }

    @Override
    public void findLfsObject(FindLfsObjectRequest request, StreamObserver<FindCommitResponse> observer) {
        boolean isValid = LFS_OID.matcher(request.getOid()).matches() && request.getSize() > 0;
        if (validateRequest(isValid, request.getUrlsList(), observer)) {
            PresenceTest test = () -> PrimaryReader.hasLfsObject(
                    findUrl(request.getRepository()),
                    request.getUrlsList(),
                    request.getOid(),
                    request.getSize(),
                    scratchDirectory.resolve(RepositoryUrls.createFileName(request.getRepository())));
            sendResponse("objects " + request.getRepository(), observer, () -> findObject(request, test));
        }
    }

    @Override
    public void listTags(ListTagsRequest request, StreamObserver<ListTagsResponse> observer) {
        long requestNs = System.nanoTime();
        boolean isValid =
                request.getObjectRefsCount() > 0 || request.getBucketDigestsCount() == PrimaryReader.BUCKET_COUNT;
        if (validateRequest(isValid, List.of(), observer)) {
            sendResponse("tags " + request.getRepository(), observer, () -> readTags(request, requestNs));
        }
    }

    /** Returns false after an error for {@code observer}. A URL that is not relative could name another host. */
    private static boolean validateRequest(boolean hasValidIds, List<String> urls, StreamObserver<?> observer) {
        boolean isValid = hasValidIds && urls.stream().allMatch(SubmoduleMirrors::isRelativeUrl);
        if (!isValid) {
            observer.onError(Status.INVALID_ARGUMENT
                    .withDescription("expected relative urls, and a full commit id, object id or list of digests")
                    .asException());
        }
        return isValid;
    }

    private <T> void sendResponse(String executorKey, StreamObserver<T> observer, Supplier<T> response) {
        Context call = Context.current();
        executors.getUnchecked(executorKey).execute(() -> {
            if (!call.isCancelled()) {
                observer.onNext(response.get());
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
        RepositoryConfig config = catalog.getConfig(repository);
        try {
            return config.codeHost().isEmpty()
                    ? config.url()
                    : GitCredentialRefresher.resolveUrl(codeHosts.getUnchecked(config), config);
        } catch (RuntimeException e) {
            throw new IOException("temporary lack of the code host's credentials: " + e.getMessage(), e);
        }
    }

    private Executor createExecutor() {
        return MoreExecutors.newSequentialExecutor(threads);
    }

    private PrimaryReader openReader(String repository) throws IOException {
        String url = findUrl(repository);
        PrimaryReader reader = readersByRepository.get(repository);
        if (reader == null || !reader.hasUrl(url)) {
            reader = new PrimaryReader(
                    url, scratchDirectory.resolve(RepositoryUrls.createFileName(repository) + ".primary"));
            readersByRepository.put(repository, reader);
        }
        return reader;
    }

    private FindCommitResponse findObject(Message request, PresenceTest test) {
        FindCommitResponse cached = presentObjects.getIfPresent(request);
        if (cached != null) {
            return cached;
        }
        try {
            FindCommitResponse response = FindCommitResponse.newBuilder()
                    .setIsPresent(test.isPresent())
                    .build();
            if (response.getIsPresent()) {
                presentObjects.put(request, response);
            }
            return response;
        } catch (IOException | CompletionException e) {
            return FindCommitResponse.newBuilder()
                    .setError(String.valueOf(e.getMessage()))
                    .build();
        }
    }

    private ListTagsResponse readTags(ListTagsRequest request, long requestNs) {
        try {
            PrimaryReader reader = openReader(request.getRepository());
            ListTagsResponse.Builder response = ListTagsResponse.newBuilder();
            if (request.getObjectRefsCount() > 0) {
                return response.addAllObjects(reader.readTagObjects(request.getObjectRefsList(), requestNs))
                        .build();
            }
            PrimaryReader.TagDifference difference = reader.compareTags(request.getBucketDigestsList(), requestNs);
            difference
                    .tags()
                    .forEach(tag -> response.addTagsBuilder()
                            .setRef(tag.ref())
                            .setId(tag.id())
                            .setPeeledId(tag.peeledId()));
            return response.addAllBuckets(difference.buckets()).build();
        } catch (IOException | CompletionException e) {
            // The scratch repository may be the cause.
            readersByRepository.remove(request.getRepository());
            return ListTagsResponse.newBuilder()
                    .setError(String.valueOf(e.getMessage()))
                    .build();
        }
    }
}
