package io.mergeq.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.util.Utils;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;

/** One snapshot: the state machine's files, and a manifest of their checksums and of the snapshot's log position. */
record SnapshotDirectory(Path root, SnapshotMeta metadata) {
    private static final String MANIFEST_NAME = "manifest";
    private static final int FORMAT_VERSION = 1;

    Path getStateDirectory() {
        return root.resolve("state");
    }

    /** Writes the manifest, syncs the snapshot and returns the relative names of its files. */
    List<String> writeManifest() throws IOException {
        List<String> fileNames = new ArrayList<>(listStateFiles());
        Files.write(root.resolve(MANIFEST_NAME), computeManifest(fileNames));
        syncFiles();
        fileNames.add(MANIFEST_NAME);
        return fileNames;
    }

    /** Throws if a file is missing, added or changed, or the log position differs from the manifest's. */
    void verifyManifest() throws IOException {
        // Unlike Files.readString, this decoding accepts damaged UTF-8.
        List<String> expected = new String(Files.readAllBytes(root.resolve(MANIFEST_NAME)), UTF_8)
                .lines()
                .toList();
        List<String> actual = computeManifest(listStateFiles());
        if (!actual.equals(expected)) {
            throw new IOException("snapshot " + root + " is damaged: expected " + subtractLines(expected, actual)
                    + ", found " + subtractLines(actual, expected));
        }
    }

    /** Syncs every file and directory. SOFAJRaft's download ignores sync errors and does not sync subdirectories. */
    void syncFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                Utils.fsync(path.toFile());
            }
        }
    }

    private List<String> listStateFiles() throws IOException {
        // A download does not create a directory that has no files.
        try (Stream<Path> paths = Files.walk(Files.createDirectories(getStateDirectory()))) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> root.relativize(path).toString())
                    .sorted()
                    .toList();
        }
    }

    private List<String> computeManifest(List<String> fileNames) throws IOException {
        List<String> lines = new ArrayList<>();
        lines.add("format=" + FORMAT_VERSION + " term=" + metadata.getLastIncludedTerm() + " index="
                + metadata.getLastIncludedIndex());
        for (String fileName : fileNames) {
            Path file = root.resolve(fileName);
            long checksum = FileUtils.checksum(file.toFile(), new CRC32C()).getValue();
            lines.add(fileName + " bytes=" + Files.size(file) + " crc32c=" + Long.toHexString(checksum));
        }
        return lines;
    }

    private static List<String> subtractLines(List<String> lines, List<String> excludedLines) {
        return lines.stream().filter(line -> !excludedLines.contains(line)).toList();
    }
}
