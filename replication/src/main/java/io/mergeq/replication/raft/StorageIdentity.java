package io.mergeq.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.util.Utils;
import io.mergeq.replication.TransportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Binds a Raft directory to one storage format and cluster. */
final class StorageIdentity {
    private static final int FORMAT_VERSION = 2;

    /** Format 1 differs only in that it also lists the first members. */
    private static final Pattern FORMAT_1 = Pattern.compile("format=1( cluster=\\S+) members=\\S+");

    private StorageIdentity() {}

    /** Writes the identity file into a new {@code directory}, or throws if the existing file differs. */
    static void claimDirectory(Path directory, TransportOptions cluster) throws IOException {
        String expected = "format=" + FORMAT_VERSION + " cluster=" + cluster.clusterId();
        Path file = directory.resolve("identity").toAbsolutePath();
        if (Files.notExists(file)) {
            Files.createDirectories(directory);
            RaftFiles.replaceFile(file, (expected + "\n").getBytes(UTF_8));
            Utils.fsync(directory.resolve("..").toFile());
        }
        String actual = new String(Files.readAllBytes(file), UTF_8).strip();
        if (!FORMAT_1.matcher(actual).replaceFirst("format=2$1").equals(expected)) {
            throw new IOException(file + " has '" + actual + "', but this node is configured with '" + expected + "'");
        }
    }
}
