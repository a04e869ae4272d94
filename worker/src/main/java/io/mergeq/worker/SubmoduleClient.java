package io.mergeq.worker;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.mergeq.git.GitException;
import io.mergeq.git.PrimaryReader;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitRequest;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitResponse;
import io.mergeq.protocol.session.SubmoduleProto.FindLfsObjectRequest;
import io.mergeq.protocol.session.SubmoduleProto.ListTagsRequest;
import io.mergeq.protocol.session.SubmoduleProto.ListTagsResponse;
import io.mergeq.protocol.session.SubmoduleServiceGrpc;
import io.mergeq.protocol.session.SubmoduleServiceGrpc.SubmoduleServiceBlockingStub;
import io.mergeq.worker.command.PrimaryRepository;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Asks one coordinator after another, until one has read the primary repository. */
final class SubmoduleClient implements PrimaryRepository {
    private static final long CALL_TIMEOUT_MS = 60_000;
    private static final int MAX_RESPONSE_BYTES = 32 << 20;

    private final List<ManagedChannel> channels;
    private final String repository;

    /** The coordinator that has answered last is asked first, so that one that hangs delays only one call. */
    private volatile int firstIndex;

    SubmoduleClient(List<ManagedChannel> channels, String repository) {
        this.channels = channels;
        this.repository = repository;
    }

    @Override
    public FindCommitResponse findSubmoduleCommit(List<String> relativeUrls, String commit) {
        FindCommitRequest request = FindCommitRequest.newBuilder()
                .setRepository(repository)
                .addAllUrls(relativeUrls)
                .setCommit(commit)
                .build();
        return findObject(stub -> stub.findCommit(request));
    }

    @Override
    public FindCommitResponse findLfsObject(List<String> relativeUrls, String oid, long size) {
        FindLfsObjectRequest request = FindLfsObjectRequest.newBuilder()
                .setRepository(repository)
                .addAllUrls(relativeUrls)
                .setOid(oid)
                .setSize(size)
                .build();
        return findObject(stub -> stub.findLfsObject(request));
    }

    @Override
    public PrimaryReader.TagDifference compareTags(List<Long> bucketDigests) throws GitException {
        ListTagsResponse response = listTags(ListTagsRequest.newBuilder().addAllBucketDigests(bucketDigests));
        return new PrimaryReader.TagDifference(
                Set.copyOf(response.getBucketsList()),
                response.getTagsList().stream()
                        .map(tag -> new PrimaryReader.Tag(tag.getRef(), tag.getId(), tag.getPeeledId()))
                        .toList());
    }

    @Override
    public List<String> readTagObjects(List<String> refs) throws GitException {
        return listTags(ListTagsRequest.newBuilder().addAllObjectRefs(refs)).getObjectsList();
    }

    private ListTagsResponse listTags(ListTagsRequest.Builder request) throws GitException {
        ListTagsResponse response = callCoordinators(
                stub -> stub.listTags(request.setRepository(repository).build()),
                ListTagsResponse::getError,
                error -> ListTagsResponse.newBuilder().setError(error).build());
        if (!response.getError().isEmpty()) {
            throw new GitException(response.getError());
        }
        return response;
    }

    private FindCommitResponse findObject(Function<SubmoduleServiceBlockingStub, FindCommitResponse> call) {
        return callCoordinators(
                call,
                FindCommitResponse::getError,
                error -> FindCommitResponse.newBuilder().setError(error).build());
    }

    private <T> T callCoordinators(
            Function<SubmoduleServiceBlockingStub, T> call,
            Function<T, String> errorGetter,
            Function<String, T> errorFactory) {
        T response = errorFactory.apply("no connection to a coordinator");
        int startIndex = firstIndex;
        for (int offset = 0; offset < channels.size(); offset++) {
            int index = (startIndex + offset) % channels.size();
            try {
                response = call.apply(SubmoduleServiceGrpc.newBlockingStub(channels.get(index))
                        .withMaxInboundMessageSize(MAX_RESPONSE_BYTES)
                        .withDeadlineAfter(CALL_TIMEOUT_MS, TimeUnit.MILLISECONDS));
            } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() == Status.Code.UNIMPLEMENTED) {
                    response = errorFactory.apply("a coordinator runs an earlier release");
                }
            }
            if (errorGetter.apply(response).isEmpty()) {
                firstIndex = index;
                break;
            }
        }
        return response;
    }
}
