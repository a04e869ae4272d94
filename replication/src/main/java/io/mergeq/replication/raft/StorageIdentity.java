package io.mergeq.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.util.Utils;
import io.mergeq.replication.TransportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Binds a Raft directory to one storage format and cluster. */
final class StorageIdentity {
    private static final int FORMAT_VERSION = 2;

    /** Format 1 differs only in that it also lists the first members. */
    private static final Pattern FORMAT_1 = Pattern.compile("format=1( cluster=\\S+) members=\\S+");

    private StorageIdentity() {}

    /** Writes the identity into a new {@code directory}, or throws if it has another. Of its two copies, either repairs the other. */
    static void claimDirectory(Path directory, TransportOptions cluster) throws IOException {
        String expected = "format=" + FORMAT_VERSION + " cluster=" + cluster.clusterId();
        List<Path> files = List.of(
                directory.resolve("identity").toAbsolutePath(),
                directory.resolve("identity.copy").toAbsolutePath());
        Map<Path, String> contents = new LinkedHashMap<>();
        for (Path file : files) {
            if (Files.exists(file)) {
                contents.put(
                        file,
                        FORMAT_1.matcher(new String(Files.readAllBytes(file), UTF_8).strip())
                                .replaceFirst("format=2$1"));
            }
        }
        if (!contents.isEmpty() && !contents.containsValue(expected)) {
            Map.Entry<Path, String> actual = contents.entrySet().iterator().next();
            throw new IOException(
                    actual.getKey() + " has '" + actual.getValue() + "', but this node is configured with '" + expected
                            + "'; correct the configuration, or move the data directory aside");
        }
        Files.createDirectories(directory);
        for (Path file : files) {
            if (!expected.equals(contents.get(file))) {
                RaftFiles.replaceFile(file, (expected + "\n").getBytes(UTF_8));
                Utils.fsync(directory.resolve("..").toFile());
            }
        }
    }
}
