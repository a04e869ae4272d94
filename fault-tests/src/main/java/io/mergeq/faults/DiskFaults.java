package io.mergeq.faults;

import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeRole;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Damages, copies and replaces the files of a node that is stopped or paused. */
final class DiskFaults {
    private static final int CORRUPT_BYTE_COUNT = 16;

    private DiskFaults() {}

    /** Removes the data directory. A worker's is renamed, because its activity log is a record of the run. */
    static void eraseDisk(LocalNode node) throws IOException {
        if (node.getRole() == NodeRole.WORKER) {
            Files.move(
                    node.dataDirectory(),
                    Files.createTempDirectory(node.directory(), "erased-"),
                    StandardCopyOption.REPLACE_EXISTING);
        } else {
            Directories.deleteDirectory(node.dataDirectory());
        }
    }

    static void saveCopy(LocalNode node) throws IOException {
        try (Stream<Path> entries = Files.walk(node.dataDirectory())) {
            for (Path entry : entries.toList()) {
                Files.copy(
                        entry,
                        getCopyDirectory(node).resolve(node.dataDirectory().relativize(entry)));
            }
        }
    }

    static void restoreCopy(LocalNode node) throws IOException {
        eraseDisk(node);
        Files.move(getCopyDirectory(node), node.dataDirectory());
    }

    /** Overwrites bytes at a random offset of a random non-empty file under {@code directory}, if one matches {@code namePattern}. */
    static void corruptFile(Path directory, String namePattern, Random random) throws IOException {
        List<Path> files;
        try (Stream<Path> entries = Files.find(
                directory,
                Integer.MAX_VALUE,
                (file, attributes) -> attributes.isRegularFile()
                        && attributes.size() > 0
                        && String.valueOf(file.getFileName()).matches(namePattern))) {
            files = entries.sorted().toList();
        }
        if (!files.isEmpty()) {
            try (RandomAccessFile file =
                    new RandomAccessFile(files.get(random.nextInt(files.size())).toFile(), "rw")) {
                byte[] bytes = new byte[CORRUPT_BYTE_COUNT];
                random.nextBytes(bytes);
                file.seek(random.nextLong(file.length()));
                file.write(bytes);
            }
        }
    }

    /** Makes every file write of the node's process fail, or succeed again. Returns false if that was not possible. */
    static boolean setDiskFull(LocalNode node, boolean isFull) {
        return node.findProcess()
                .filter(process -> FaultCluster.runProgram(
                        "prlimit", "--pid=" + process.pid(), isFull ? "--fsize=0:" : "--fsize=unlimited:"))
                .isPresent();
    }

    private static Path getCopyDirectory(LocalNode node) {
        return node.directory().resolve("data-copy");
    }
}
