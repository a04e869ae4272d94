package io.mergeq.cli.node;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.DirectoryMarker;
import io.mergeq.config.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * An operating-system lock that a node holds on its data directory. It keeps a second node out, and identifies the
 * running process. The lock ends with the process, so a pid that was recycled after a crash is never reported.
 */
public final class ProcessLock implements AutoCloseable {
    // The owner locks the first byte, writes its pid, and then locks the second. Readers test only the second, so they
    // neither see a predecessor's pid nor make a starting node fail.
    private static final long OWNER_OFFSET = 0;
    private static final long PID_WRITTEN_OFFSET = 1;

    private final FileChannel channel;

    private ProcessLock(FileChannel channel) {
        this.channel = channel;
    }

    static ProcessLock acquire(Path dataDirectory) throws IOException {
        return tryAcquire(dataDirectory)
                .orElseThrow(() -> new CommandException(
                        ExitStatus.USAGE_ERROR,
                        "data directory " + dataDirectory
                                + " is in use by another process; choose another with --data-dir"));
    }

    /** Returns nothing if another process holds the lock. */
    static Optional<ProcessLock> tryAcquire(Path dataDirectory) throws IOException {
        PrivateFiles.createDirectories(dataDirectory);
        FileChannel channel = FileChannel.open(
                DirectoryMarker.NODE_DATA.getFile(dataDirectory), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock(OWNER_OFFSET, 1, false) == null) {
            channel.close();
            return Optional.empty();
        }
        channel.truncate(0)
                .write(ByteBuffer.wrap((ProcessHandle.current().pid() + "\n").getBytes(StandardCharsets.UTF_8)));
        channel.lock(PID_WRITTEN_OFFSET, 1, false);
        return Optional.of(new ProcessLock(channel));
    }

    /** Returns the process that runs on {@code dataDirectory}. That process itself must not call this method. */
    public static synchronized Optional<ProcessHandle> findOwner(Path dataDirectory) {
        Path file = DirectoryMarker.NODE_DATA.getFile(dataDirectory);
        try (FileChannel channel = FileChannel.open(file)) {
            if (channel.tryLock(PID_WRITTEN_OFFSET, 1, true) != null) {
                return Optional.empty();
            }
            return ProcessHandle.of(Long.parseLong(Files.readString(file).strip()));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
