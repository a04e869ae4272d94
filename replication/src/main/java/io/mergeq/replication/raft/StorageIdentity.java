package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.util.Utils;
import io.mergeq.replication.TransportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeSet;

/** Binds a Raft directory to one storage format, cluster and set of members. */
final class StorageIdentity {
    private static final int FORMAT_VERSION = 1;

    private StorageIdentity() {}

    /** Writes the identity file into a new {@code directory}, or throws if the existing file differs. */
    static void claimDirectory(Path directory, TransportOptions cluster) throws IOException {
        String expected = "format=" + FORMAT_VERSION + " cluster=" + cluster.clusterId() + " members="
                + String.join(",", new TreeSet<>(cluster.members().keySet()));
        Path file = directory.resolve("identity").toAbsolutePath();
        if (Files.notExists(file)) {
            Files.createDirectories(directory);
            Path temporaryFile = Files.writeString(directory.resolve("identity.tmp"), expected + "\n");
            Utils.fsync(temporaryFile.toFile());
            Utils.atomicMoveFile(temporaryFile.toFile(), file.toFile(), true);
            Utils.fsync(directory.resolve("..").toFile());
        }
        String actual = Files.readString(file).strip();
        if (!actual.equals(expected)) {
            throw new IOException(file + " has '" + actual + "', but this node is configured with '" + expected + "'");
        }
    }
}
