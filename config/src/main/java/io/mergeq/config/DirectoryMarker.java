package io.mergeq.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The files that identify mergeq's own directories. No sandbox shows a directory that holds one. */
public enum DirectoryMarker {
    CLUSTER("cluster.lock"),
    NODE_DATA("process.lock"),

    /** The parent of the data directories of concurrent CI jobs. */
    JOB_DATA("mergeq-jobs");

    private final String fileName;

    DirectoryMarker(String fileName) {
        this.fileName = fileName;
    }

    public static boolean isAnyPresentIn(Path directory) {
        return Stream.of(values()).anyMatch(marker -> marker.isPresentIn(directory));
    }

    public boolean isPresentIn(Path directory) {
        return Files.isRegularFile(getFile(directory));
    }

    public Path getFile(Path directory) {
        return directory.resolve(fileName);
    }
}
