package io.mergeq.coordinator.logs;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.mergeq.core.model.BuildId;
import io.mergeq.protocol.logs.BuildLogProto;
import io.mergeq.protocol.logs.LogCompression;
import io.mergeq.protocol.logs.LogUploadServiceGrpc;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives logs from workers. A log may arrive after its build's report, but then it replaces no other. */
final class LogUploadEndpoint extends LogUploadServiceGrpc.LogUploadServiceImplBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogUploadEndpoint.class);

    /** Bounds the threads and the heap that wait for a slow disk. Workers repeat a refused upload. */
    private static final int MAX_CONCURRENT_UPLOADS = 64;

    private final LocalLogStore store;
    private final BuildOwnership ownership;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_UPLOADS);

    LogUploadEndpoint(LocalLogStore store, BuildOwnership ownership) {
        this.store = store;
        this.ownership = ownership;
    }

    @Override
    public void storeLog(
            BuildLogProto.StoreLogRequest request, StreamObserver<BuildLogProto.StoreLogResponse> observer) {
        Status status = tryStoreLog(request);
        if (status.isOk()) {
            observer.onNext(BuildLogProto.StoreLogResponse.getDefaultInstance());
            observer.onCompleted();
        } else {
            observer.onError(status.asException());
        }
    }

    private Status tryStoreLog(BuildLogProto.StoreLogRequest request) {
        if (Math.max(request.getGzipContent().size(), request.getGzipTests().size()) > LogCompression.MAX_LOG_BYTES) {
            return Status.INVALID_ARGUMENT.withDescription(
                    "gzip_content or gzip_tests exceeds " + LogCompression.MAX_LOG_BYTES + " bytes");
        } else if (!permits.tryAcquire()) {
            return Status.RESOURCE_EXHAUSTED.withDescription(MAX_CONCURRENT_UPLOADS + " uploads are in progress");
        }
        BuildId build = new BuildId(request.getBuildId());
        try {
            BuildOwnership.Relation relation = ownership.findCallerRelation(build);
            if (relation == BuildOwnership.Relation.NONE) {
                return Status.PERMISSION_DENIED.withDescription("build " + build + " does not belong to this worker");
            } else if (relation == BuildOwnership.Relation.OWNS_RUNNING_BUILD
                    || store.findLog(build).isEmpty()) {
                storeContent(build, request);
            }
            return Status.OK;
        } catch (StatusRuntimeException e) {
            return e.getStatus();
        } catch (IOException e) {
            LOGGER.warn("Cannot store the log of build {}: {}", build, e.toString());
            return Status.UNAVAILABLE.withDescription(e.toString());
        } finally {
            permits.release();
        }
    }

    /** Verdicts and faults name builds, so a build with jobs gets the log of the job that decides it. */
    private void storeContent(BuildId build, BuildLogProto.StoreLogRequest request) throws IOException {
        Optional<BuildId> parent = ownership.findDecidedBuild(build, request.getBuildFailed());
        storeFiles(build, request);
        if (parent.isPresent()) {
            storeFiles(parent.get(), request);
        }
    }

    /** The log comes last, because its presence makes a late repetition of the upload store nothing. */
    private void storeFiles(BuildId build, BuildLogProto.StoreLogRequest request) throws IOException {
        if (!request.getGzipTests().isEmpty()) {
            store.storeTests(
                    build, request.getBuildFailed(), request.getGzipTests().toByteArray());
        }
        store.storeLog(build, request.getBuildFailed(), request.getGzipContent().toByteArray());
    }
}
