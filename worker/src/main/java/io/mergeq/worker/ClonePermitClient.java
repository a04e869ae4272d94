package io.mergeq.worker;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.git.CloneLimiter;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.GitTask;
import io.mergeq.protocol.session.ClonePermitProto.AcquirePermitRequest;
import io.mergeq.protocol.session.ClonePermitProto.AcquirePermitResponse;
import io.mergeq.protocol.session.ClonePermitServiceGrpc;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Clones under a permit of the first coordinator that answers, so that all workers usually share one limit. While none answers, no
 * build can need the clone, so it waits.
 *
 * @param channelFactory returns a new channel to each coordinator. Its shutdown releases the permit
 */
record ClonePermitClient(Supplier<List<ManagedChannel>> channelFactory, String remoteUrl) implements CloneLimiter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClonePermitClient.class);
    private static final long FIRST_RESPONSE_TIMEOUT_MS = 10_000;
    private static final long RETRY_DELAY_MS = 500;

    private enum Response {
        GRANTED,
        QUEUED,
        UNAVAILABLE,
        /** The coordinator runs release 0.6 or earlier, or refuses the call. */
        UNSUPPORTED
    }

    @Override
    public GitResult runClone(GitTask<GitResult> clone) throws GitException {
        try {
            while (true) {
                List<ManagedChannel> channels = channelFactory.get();
                try {
                    if (awaitPermit(channels)) {
                        return clone.run();
                    }
                } finally {
                    channels.forEach(ManagedChannel::shutdownNow);
                }
                Thread.sleep(RETRY_DELAY_MS);
            }
        } catch (InterruptedException e) {
            throw GitException.forInterrupt();
        }
    }

    /** Returns false if no coordinator is available. */
    private boolean awaitPermit(List<ManagedChannel> channels) throws InterruptedException {
        boolean isUnsupported = false;
        for (ManagedChannel channel : channels) {
            BlockingQueue<Response> responses = requestPermit(channel);
            Response response = Objects.requireNonNullElse(
                    responses.poll(FIRST_RESPONSE_TIMEOUT_MS, TimeUnit.MILLISECONDS), Response.UNAVAILABLE);
            if (response == Response.QUEUED) {
                LOGGER.info("Waiting until fewer workers clone {}", Git.redactCredentials(remoteUrl));
                response = responses.take();
            }
            if (response == Response.GRANTED) {
                return true;
            }
            channel.shutdownNow();
            isUnsupported |= response == Response.UNSUPPORTED;
        }
        return isUnsupported;
    }

    private BlockingQueue<Response> requestPermit(ManagedChannel channel) {
        BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
        AcquirePermitRequest request = AcquirePermitRequest.newBuilder()
                .setRemoteKey(RepositoryUrls.computeKey(remoteUrl))
                .build();
        ClonePermitServiceGrpc.newStub(channel).acquirePermit(request, new StreamObserver<>() {
            @Override
            public void onNext(AcquirePermitResponse response) {
                responses.add(response.getIsGranted() ? Response.GRANTED : Response.QUEUED);
            }

            @Override
            public void onError(Throwable error) {
                Status.Code code = Status.fromThrowable(error).getCode();
                responses.add(
                        code == Status.Code.UNIMPLEMENTED || code == Status.Code.UNAUTHENTICATED
                                ? Response.UNSUPPORTED
                                : Response.UNAVAILABLE);
            }

            @Override
            public void onCompleted() {
                responses.add(Response.UNAVAILABLE);
            }
        });
        return responses;
    }
}
