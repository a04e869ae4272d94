package io.mergeq.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.util.Utils;
import io.mergeq.replication.OpenFileLimit;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.StringUtils;

/** One snapshot: the state machine's files, and a manifest of their checksums and of the snapshot's log position. */
record SnapshotDirectory(Path root, SnapshotMeta metadata) {
    private static final String MANIFEST_NAME = "manifest";

    /** The members that the manifest omits. Releases up to 0.4 neither write nor read it. */
    private static final String MEMBERS_NAME = "members";

    private static final int FORMAT_VERSION = 1;
    private static final String CHECKSUM_LABEL = " crc32c=";

    /** Decides whether a file's checksum may be copied from a manifest instead of computed. */
    private interface ReuseRule {
        boolean allowsReuse(String fileName) throws IOException;
    }

    /** See {@link io.mergeq.replication.LogStateMachine#verifySnapshot}. */
    interface ContentVerifier {
        void verifySnapshot(Path directory, List<Path> files) throws IOException;
    }

    /** The state machine's own checksums do not match. */
    static final class DamagedContentException extends IOException {
        private static final long serialVersionUID = 1L;

        DamagedContentException(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** Returns the root of the latest complete snapshot in {@code snapshotsDirectory}. */
    static Optional<Path> findLatestRoot(Path snapshotsDirectory) throws IOException {
        try (Stream<Path> paths = Files.list(Files.createDirectories(snapshotsDirectory))) {
            return paths.filter(path -> path.getFileName().toString().startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX))
                    .max(Comparator.comparingInt((Path path) -> path.toString().length())
                            .thenComparing(Comparator.naturalOrder()));
        }
    }

    /** Opens a complete snapshot, and verifies the file list from which peers download it. */
    static SnapshotDirectory open(Path root) throws IOException {
        Path metadataFile = root.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
        LocalSnapshotPbMeta stored = RaftFiles.readMessage(metadataFile, LocalSnapshotPbMeta.parser());
        SnapshotDirectory snapshot = new SnapshotDirectory(root, stored.getMeta());
        for (var file : stored.getFilesList()) {
            if (!new File(root.toFile(), file.getName()).isFile()) {
                throw new IOException("snapshot " + root + " is damaged: " + file.getName() + " is missing");
            }
        }
        return snapshot;
    }

    Path getStateDirectory() {
        return root.resolve("state");
    }

    LogPosition getPosition() {
        return new LogPosition(metadata.getLastIncludedTerm(), metadata.getLastIncludedIndex());
    }

    /**
     * Writes the manifest, syncs the snapshot and returns the relative names of its files. A hard link to a file of the
     * previous snapshot keeps that checksum: computing it again would take time, and would hide damage.
     */
    List<String> writeManifest(ContentVerifier verifier) throws IOException {
        List<String> fileNames = new ArrayList<>(listStateFiles());
        Path previousRoot = findLatestRoot(root.resolveSibling("")).orElse(root);
        Files.write(
                root.resolve(MANIFEST_NAME),
                computeManifest(fileNames, readManifest(previousRoot), verifier, fileName -> {
                    Path previousFile = previousRoot.resolve(fileName);
                    return Files.exists(previousFile) && Files.isSameFile(previousFile, root.resolve(fileName));
                }));
        Files.write(root.resolve(MEMBERS_NAME), encodeOtherMembers());
        syncFiles();
        fileNames.addAll(List.of(MANIFEST_NAME, MEMBERS_NAME));
        return fileNames;
    }

    /** Throws if a file is missing, added or changed, or the metadata differs from the manifest's. */
    void verifyManifest(ContentVerifier verifier) throws IOException {
        verifyManifest(verifier, Long.MAX_VALUE);
    }

    /** Like {@link #verifyManifest(ContentVerifier)}, but compares only names and sizes if the files exceed {@code maxReadBytes} in total. */
    void verifyManifest(ContentVerifier verifier, long maxReadBytes) throws IOException {
        boolean skipsContent = FileUtils.sizeOfDirectory(root.toFile()) > maxReadBytes;
        List<String> expected = readManifest(root);
        List<String> actual = computeManifest(listStateFiles(), expected, verifier, fileName -> skipsContent);
        if (!actual.equals(expected)) {
            throw new IOException("snapshot " + root + " is damaged: expected " + subtractLines(expected, actual)
                    + ", found " + subtractLines(actual, expected));
        }
        Path membersFile = root.resolve(MEMBERS_NAME);
        if (Files.exists(membersFile) && !Arrays.equals(Files.readAllBytes(membersFile), encodeOtherMembers())) {
            throw new IOException("snapshot " + root + " is damaged: its metadata differs from " + MEMBERS_NAME);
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

    private byte[] encodeOtherMembers() {
        return "old_voters=%s learners=%s old_learners=%s\n"
                .formatted(
                        String.join(",", metadata.getOldPeersList()),
                        String.join(",", metadata.getLearnersList()),
                        String.join(",", metadata.getOldLearnersList()))
                .getBytes(UTF_8);
    }

    private List<String> listStateFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(path -> path.startsWith(getStateDirectory()) && Files.isRegularFile(path))
                    .map(path -> root.relativize(path).toString())
                    .sorted()
                    .toList();
        }
    }

    private static List<String> readManifest(Path root) throws IOException {
        Path file = root.resolve(MANIFEST_NAME);
        // Unlike Files.readString, this decoding accepts damaged UTF-8.
        return Files.exists(file)
                ? new String(Files.readAllBytes(file), UTF_8).lines().toList()
                : List.of();
    }

    private List<String> computeManifest(
            List<String> fileNames, List<String> knownLines, ContentVerifier verifier, ReuseRule rule)
            throws IOException {
        Map<String, String> knownLinesByPrefix = new HashMap<>();
        knownLines.forEach(line -> knownLinesByPrefix.put(StringUtils.substringBeforeLast(line, CHECKSUM_LABEL), line));
        List<String> lines = new ArrayList<>();
        lines.add("format=" + FORMAT_VERSION + " term=" + metadata.getLastIncludedTerm() + " index="
                + metadata.getLastIncludedIndex() + " members=" + String.join(",", metadata.getPeersList()));
        List<Path> checksummedFiles = new ArrayList<>();
        for (String fileName : fileNames) {
            Path file = root.resolve(fileName);
            String prefix = fileName + " bytes=" + Files.size(file);
            String line = rule.allowsReuse(fileName) ? knownLinesByPrefix.get(prefix) : null;
            if (line == null) {
                long checksum = FileUtils.checksum(file.toFile(), new CRC32C()).getValue();
                line = prefix + CHECKSUM_LABEL + Long.toHexString(checksum);
                checksummedFiles.add(file);
            }
            lines.add(line);
        }
        // This follows the checksums, so that none of them covers damage.
        try {
            verifier.verifySnapshot(getStateDirectory(), checksummedFiles);
        } catch (IOException e) {
            throw OpenFileLimit.isCauseOf(e) ? e : new DamagedContentException(e);
        }
        return lines;
    }

    private static List<String> subtractLines(List<String> lines, List<String> excludedLines) {
        return lines.stream().filter(line -> !excludedLines.contains(line)).toList();
    }
}
