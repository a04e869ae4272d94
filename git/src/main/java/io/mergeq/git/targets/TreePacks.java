package io.mergeq.git.targets;

import com.google.protobuf.ByteString;
import io.mergeq.git.Mirror;
import io.mergeq.sandbox.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Copies a tree that is not on the remote from one mirror to another. Its files are in {@code scratchDirectory} meanwhile. */
record TreePacks(Mirror mirror, Path scratchDirectory) {
    private static final int MAX_PACK_BYTES = 16 << 20;

    /** Returns the objects of {@code tree} that the tree of {@code baseCommit} lacks. */
    ByteString createPack(String baseCommit, String tree) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(Files.createDirectories(scratchDirectory), "pack");
        try {
            String hash = mirror.getGit()
                    .runWithInput(
                            tree + "\n^" + baseCommit + "^{tree}\n",
                            "pack-objects",
                            "--revs",
                            "--quiet",
                            directory.resolve("objects").toString())
                    .getFirstLine();
            Path pack = directory.resolve("objects-" + hash + ".pack");
            if (Files.size(pack) > MAX_PACK_BYTES) {
                throw new IOException("the objects of tree " + tree + " exceed " + MAX_PACK_BYTES + " bytes");
            }
            return ByteString.copyFrom(Files.readAllBytes(pack));
        } finally {
            FileTrees.deletePaths(directory);
        }
    }

    /** Adds the objects of {@code pack} to the mirror. Like those of a trial merge, they are unreferenced and pruned later. */
    void importPack(String baseCommit, ByteString pack) throws IOException {
        mirror.fetchCommits(List.of(baseCommit));
        Path file = Files.createTempFile(Files.createDirectories(scratchDirectory), "pack", "");
        try {
            Files.write(file, pack.toByteArray());
            mirror.getGit()
                    .withCommandPrefix(List.of("/bin/sh", "-c", "exec \"$@\" <\"$0\"", file.toString()))
                    .runCommand("unpack-objects", "-q");
        } finally {
            Files.delete(file);
        }
    }
}
