package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Measures disks with {@code stat} and {@code du}, because the JDK does not report inodes. */
class DiskProbe {
    /** The large file has no name, so a crash leaves no blocks allocated. */
    private static final String ALLOCATION_SCRIPT = """
            directory=$(mktemp -d -p "$3")
            trap 'rm -r "$directory"' EXIT
            touch "$directory"/{1..256}
            exec 3<>"$directory/1"
            rm "$directory/1"
            fallocate --length "$1" /dev/fd/3
            echo allocated
            """;

    /** Returns whether this account can create some files and allocate {@code byteCount} bytes in {@code directory}. */
    boolean canAllocate(Path directory, long byteCount) throws IOException {
        return !runCommand(
                        List.of("bash", "-ec", ALLOCATION_SCRIPT, "bash", Long.toString(byteCount)), List.of(directory))
                .isEmpty();
    }

    /** Returns the free amount of each resource of the file systems of {@code directories}. It omits those that it cannot read. */
    Map<DiskResource, Long> readFreeSpace(List<Path> directories) throws IOException {
        Map<DiskResource, Long> freeBytes = new LinkedHashMap<>();
        for (String line : runCommand(List.of("stat", "--file-system", "--format=%S %a %b %d %c %n"), directories)) {
            List<String> fields = Splitter.on(' ').limit(6).splitToList(line);
            Path directory = Path.of(fields.get(5));
            List<Long> numbers =
                    fields.stream().limit(5).map(Long::parseUnsignedLong).toList();
            addResource(freeBytes, directory, DiskResource.Kind.BLOCKS, numbers.get(0), numbers.get(1), numbers.get(2));
            addResource(
                    freeBytes,
                    directory,
                    DiskResource.Kind.INODES,
                    DiskResource.BYTES_PER_INODE,
                    numbers.get(3),
                    numbers.get(4));
        }
        return freeBytes;
    }

    /** Returns the free blocks of the file system of {@code directory} in bytes. It starts no process, so it can be called often. */
    long readFreeBlockBytes(Path directory) {
        long freeBytes = directory.toFile().getUsableSpace();
        // An error also gives 0.
        return freeBytes == 0 && directory.toFile().getTotalSpace() == 0 ? Long.MAX_VALUE : freeBytes;
    }

    /** Returns how much of a resource the files in {@code directories} use. It omits those that it cannot read. */
    long measureFiles(DiskResource.Kind kind, List<Path> directories) throws IOException {
        boolean countsInodes = kind == DiskResource.Kind.INODES;
        return (countsInodes ? DiskResource.BYTES_PER_INODE : 1)
                * runCommand(List.of("du", "--summarize", countsInodes ? "--inodes" : "--block-size=1"), directories)
                        .stream()
                        .mapToLong(line -> Long.parseLong(line.substring(0, line.indexOf('\t'))))
                        .sum();
    }

    /** A file system without a limit, such as Btrfs for inodes, reports a total of 0 or an enormous one. */
    private static void addResource(
            Map<DiskResource, Long> freeBytes,
            Path directory,
            DiskResource.Kind kind,
            long unitBytes,
            long freeCount,
            long totalCount) {
        if (unitBytes > 0 && totalCount > 0 && totalCount < Long.MAX_VALUE / unitBytes) {
            freeBytes.put(new DiskResource(directory, kind, totalCount * unitBytes), freeCount * unitBytes);
        }
    }

    private static List<String> runCommand(List<String> words, List<Path> directories) throws IOException {
        List<String> command = new ArrayList<>(words);
        Stream.concat(Stream.of("--"), directories.stream().map(Path::toString)).forEach(command::add);
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            return new String(process.getInputStream().readAllBytes(), UTF_8)
                    .lines()
                    .toList();
        } finally {
            process.destroyForcibly();
        }
    }
}
