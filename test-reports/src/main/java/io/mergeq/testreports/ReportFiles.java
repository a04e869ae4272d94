package io.mergeq.testreports;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;

/** Finds the reports in a directory, and checks the limits that need no parsing. */
final class ReportFiles extends SimpleFileVisitor<Path> {
    /** Failsafe writes this file, which is not JUnit XML, beside its reports. */
    private static final Path FAILSAFE_SUMMARY = Path.of("failsafe-summary.xml");

    private final Path directory;
    private final int maxDepth;
    private final Quota entryQuota;
    private final Quota byteQuota;
    private final Quota pathQuota;
    private final List<Path> reportFiles = new ArrayList<>();

    private ReportFiles(Path directory, ReportLimits limits) {
        this.directory = directory;
        this.maxDepth = limits.maxDepth();
        this.entryQuota = new Quota(limits.maxEntryCount(), "files and directories");
        this.byteQuota = new Quota(limits.maxByteCount(), "bytes");
        this.pathQuota = new Quota(limits.maxTextLength(), "characters in the paths of reports");
    }

    /** Returns the sorted paths of the reports, relative to {@code directory}. */
    static List<Path> listReportFiles(Path directory, ReportLimits limits) throws InvalidReportException {
        ReportFiles visitor = new ReportFiles(directory, limits);
        try {
            Files.walkFileTree(directory, visitor);
        } catch (IOException e) {
            throw new InvalidReportException("directory", String.valueOf(e.getMessage()));
        }
        return visitor.reportFiles.stream().sorted().toList();
    }

    static boolean isReport(Path file) {
        return file.toString().endsWith(".xml") && !file.endsWith(FAILSAFE_SUMMARY);
    }

    @Override
    public FileVisitResult preVisitDirectory(Path subdirectory, BasicFileAttributes attributes) throws IOException {
        if (!subdirectory.equals(directory)) {
            entryQuota.consumeAmount(1);
            if (directory.relativize(subdirectory).getNameCount() > maxDepth) {
                throw new IOException("exceeds the limit of " + maxDepth + " nested directories");
            }
        }
        return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
        entryQuota.consumeAmount(1);
        if (file.equals(directory)) {
            throw new IOException("expected a directory, but found a file or a symbolic link");
        }
        Path relativePath = directory.relativize(file);
        if (!attributes.isRegularFile()) {
            throw new IOException(
                    relativePath + " is a " + (attributes.isSymbolicLink() ? "symbolic link" : "special file")
                            + "; copy each report into the directory as a regular file");
        }
        if (isReport(file)) {
            byteQuota.consumeAmount(attributes.size());
            pathQuota.consumeAmount(relativePath.toString().length());
            reportFiles.add(relativePath);
        }
        return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException cause) throws IOException {
        throw new IOException("cannot read " + cause, cause);
    }
}
