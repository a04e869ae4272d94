package io.mergeq.replication.raft;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.mergeq.protocol.storage.Envelope;
import io.mergeq.protocol.storage.StoredFormatException;
import io.mergeq.replication.OpenFileLimit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One message in a file. The peers hold copies of it, so a damaged file counts as empty. Thread-safe. */
final class StoredTable<M extends Message> {
    private static final Logger LOG = LoggerFactory.getLogger(StoredTable.class);

    private final Path file;
    private volatile M content;
    private volatile @Nullable Throwable writeFailure;

    StoredTable(Path file, M emptyContent, Parser<M> parser) throws IOException {
        this.file = file;
        content = emptyContent;
        try {
            if (Files.exists(file)) {
                content = Envelope.unwrapMessage(Files.readAllBytes(file), parser, file.toString());
            }
        } catch (StoredFormatException e) {
            LOG.warn("Fetching the {} from the peers: {}", file.getFileName(), e.getMessage());
        }
    }

    /** Returns the latest failure of {@link #replaceContent}. A node that has had one refuses its peers, so it must stop. */
    Optional<Throwable> findWriteFailure() {
        return Optional.ofNullable(writeFailure);
    }

    M getContent() {
        return content;
    }

    /** Syncs {@code updated} before {@link #getContent} returns it. */
    synchronized void replaceContent(M updated) {
        if (!updated.equals(content)) {
            try {
                RaftFiles.replaceFile(file, Envelope.wrapMessage(updated));
            } catch (IOException e) {
                UncheckedIOException failure = new UncheckedIOException("cannot write " + file, e);
                // Closing the node interrupts a write.
                if (!Thread.currentThread().isInterrupted() && !OpenFileLimit.isCauseOf(e)) {
                    writeFailure = failure;
                }
                throw failure;
            }
            content = updated;
        }
    }
}
