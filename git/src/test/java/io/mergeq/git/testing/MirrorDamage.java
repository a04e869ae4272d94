package io.mergeq.git.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.Git;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** What a power loss, a killed process or a failing disk can leave in a mirror. */
public enum MirrorDamage {
    EMPTY_OBJECTS("objects/../.*", rewriteFile(content -> new byte[0])),
    TRUNCATED_OBJECTS("objects/../.*", rewriteFile(MirrorDamage::truncateContent)),
    ZEROED_OBJECTS("objects/../.*", rewriteFile(content -> new byte[content.length])),
    MISSING_OBJECTS("objects/../.*", Files::delete),
    TRUNCATED_PACKS(".*\\.pack", rewriteFile(MirrorDamage::truncateContent)),
    ZEROED_PACK_ENTRIES(".*\\.pack", rewriteFile(MirrorDamage::zeroPackEntries)),
    EMPTY_PACK_INDEXES(".*\\.idx", rewriteFile(content -> new byte[0])),
    ZEROED_PACKED_REFS("packed-refs", rewriteFile(content -> new byte[content.length])),
    TRUNCATED_COMMIT_GRAPH(".*\\.graph", rewriteFile(MirrorDamage::truncateContent)),
    ZEROED_COMMIT_GRAPH_CHAIN(".*/commit-graph-chain", rewriteFile(content -> new byte[content.length])),
    EMPTY_REFS("refs/.*", rewriteFile(content -> new byte[0])),
    STALE_LOCKS("refs/.*|config|HEAD", file -> Files.createFile(Path.of(file + ".lock"))),
    EMPTY_CONFIG("config", rewriteFile(content -> new byte[0])),
    ZEROED_FILES(".*", rewriteFile(content -> new byte[content.length]));

    private interface FileEdit {
        void editFile(Path file) throws IOException;
    }

    private final String pathPattern;

    @SuppressWarnings("ImmutableEnumChecker") // The edits are stateless.
    private final FileEdit edit;

    MirrorDamage(String pathPattern, FileEdit edit) {
        this.pathPattern = pathPattern;
        this.edit = edit;
    }

    public void damageMirror(Path directory) throws IOException {
        if (name().contains("PACK")) {
            new Git(directory).runCommand("gc", "--cruft");
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            List<Path> files = paths.filter(Files::isRegularFile)
                    .filter(file -> directory.relativize(file).toString().matches(pathPattern))
                    .toList();
            assertThat(files).as("files that match %s", pathPattern).isNotEmpty();
            for (Path file : files) {
                edit.editFile(file);
            }
        }
    }

    public static Path getLooseObjectFile(Path directory, String id) {
        return directory.resolve("objects/" + id.substring(0, 2) + "/" + id.substring(2));
    }

    private static FileEdit rewriteFile(UnaryOperator<byte[]> transformation) {
        return file -> {
            byte[] content = transformation.apply(Files.readAllBytes(file));
            // Object files are read-only.
            Files.delete(file);
            Files.write(file, content);
        };
    }

    private static byte[] truncateContent(byte[] content) {
        return Arrays.copyOf(content, content.length / 2);
    }

    /** Keeps the 12-byte header and the 20-byte checksum. */
    private static byte[] zeroPackEntries(byte[] content) {
        Arrays.fill(content, 12, content.length - 20, (byte) 0);
        return content;
    }
}
