package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.google.common.util.concurrent.ForwardingFuture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies and syncs a downloaded snapshot before it replaces the local one. SOFAJRaft would delete the local snapshot
 * first, so a damaged leader would destroy its followers' copies.
 */
final class VerifyingSnapshotStorage extends LocalSnapshotStorage {
    private static final Logger LOG = LoggerFactory.getLogger(VerifyingSnapshotStorage.class);

    private final RaftOptions options;
    private final SnapshotDirectory.ContentVerifier verifier;
    private final AtomicReference<@Nullable SnapshotReader> loadedReader = new AtomicReference<>();

    /** SOFAJRaft runs one download at a time. */
    private volatile LocalSnapshotCopier copier = new LocalSnapshotCopier();

    VerifyingSnapshotStorage(String directory, RaftOptions options, SnapshotDirectory.ContentVerifier verifier) {
        super(directory, null, options);
        this.verifier = verifier;
        this.options = options;
    }

    @Override
    public @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions copierOptions) {
        closeLoadedReader();
        copier = new DownloadCopier();
        copier.setStorage(this);
        if (!copier.init(uri, copierOptions)) {
            return null;
        }
        copier.start();
        return copier;
    }

    /** Returns the writer of a local snapshot. */
    @Override
    public SnapshotWriter create() {
        closeLoadedReader();
        return super.create(true);
    }

    /** Returns the writer of a download. */
    @Override
    public @Nullable SnapshotWriter create(boolean fromEmpty) {
        SnapshotWriter emptyWriter = super.create(fromEmpty);
        return emptyWriter == null ? null : new DownloadWriter(emptyWriter.getPath());
    }

    /** An open reader keeps its snapshot on disk. SOFAJRaft loads a download before it starts another, or a snapshot. */
    private void closeLoadedReader() {
        SnapshotReader reader = loadedReader.getAndSet(null);
        if (reader != null) {
            reader.shutdown();
        }
    }

    private final class DownloadCopier extends LocalSnapshotCopier {
        /**
         * SOFAJRaft's {@code cancel} interrupts the download's thread, which makes a sync fail like a broken disk, and lets the
         * next download start beside that thread. It also ends the running transfer and skips the others, which suffices.
         */
        @Override
        public void start() {
            super.start();
            try {
                Future<?> download = (Future<?>) FieldUtils.readField(this, "future", true);
                FieldUtils.writeField(this, "future", ignoreCancellation(download), true);
            } catch (IllegalAccessException e) {
                throw new IllegalStateException("cannot access the thread of a download", e);
            }
        }

        private static <T> Future<T> ignoreCancellation(Future<T> future) {
            return new ForwardingFuture.SimpleForwardingFuture<>(future) {
                @Override
                public boolean cancel(boolean mayInterruptIfRunning) {
                    return false;
                }
            };
        }

        /** SOFAJRaft calls this once, and closes the reader only after an error. A second close would delete a live snapshot. */
        @Override
        public @Nullable SnapshotReader getReader() {
            SnapshotReader reader = super.getReader();
            if (isOk() && reader != null && reader.isOk()) {
                loadedReader.set(reader);
            }
            return reader;
        }
    }

    private final class DownloadWriter extends LocalSnapshotWriter {
        DownloadWriter(String directory) {
            super(directory, VerifyingSnapshotStorage.this, options);
        }

        @Override
        public void close(boolean keepDataOnError) throws IOException {
            if (isOk()) {
                verifyDownload();
            }
            try {
                super.close(keepDataOnError);
            } catch (IOException e) {
                // The copier ignores this exception, and would load the previous snapshot as if it were the new one.
                copier.setError(RaftError.EIO, "cannot store the downloaded snapshot: %s", e);
                throw e;
            }
        }

        private void verifyDownload() {
            try {
                SnapshotDirectory snapshot = SnapshotDirectory.open(Path.of(getPath()));
                snapshot.verifyManifest(verifier);
                snapshot.syncFiles();
            } catch (IOException | UncheckedIOException e) {
                LOG.warn("Discarding the snapshot downloaded from the leader: {}", e.getMessage());
                setError(RaftError.EINTERNAL, "the downloaded snapshot is damaged");
                copier.setError(RaftError.EINTERNAL, getErrorMsg());
            }
        }
    }
}
