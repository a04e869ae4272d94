package io.mergeq.replication.raft;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.mergeq.protocol.storage.Envelope;
import io.mergeq.protocol.storage.StoredFormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One message in a file. The peers hold copies of it, so a damaged file counts as empty. Thread-safe. */
final class StoredTable<M extends Message> {
    private static final Logger LOG = LoggerFactory.getLogger(StoredTable.class);

    private final Path file;
    private volatile M content;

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

    M getContent() {
        return content;
    }

    /** Syncs {@code updated} before {@link #getContent} returns it. */
    synchronized void replaceContent(M updated) {
        if (!updated.equals(content)) {
            try {
                RaftFiles.replaceFile(file, Envelope.wrapMessage(updated));
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write " + file, e);
            }
            content = updated;
        }
    }
}
