package io.mergeq.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Edits the files of a mirror, as gitrepository-layout(5) describes them. Git refuses to run if some are damaged. */
final class MirrorFiles {
    static final String MAINLINE_REF = "refs/mergeq/mainline";

    /** Far exceeds the 30 s after which Linux by default starts to write modified pages to the disk. */
    private static final long MAX_WRITEBACK_DELAY_S = 600;

    private static final String MAINLINE_REFLOG = "logs/" + MAINLINE_REF;
    private static final Pattern REFLOG_ENTRY =
            Pattern.compile("(?m)^[0-9a-f]{40} ([0-9a-f]{40}) .*> (\\d{1,18}) .*\n");

    /** Overrides the settings of the user that change what a fetch, its garbage collection or a push does. */
    private static final String CONFIG = """
            [core]
            repositoryFormatVersion = 0
            bare = true
            logAllRefUpdates = false
            fsync = pack,derived-metadata
            [gc]
            auto = 0
            cruftPacks = true
            pruneExpire = 2.weeks.ago
            [maintenance]
            auto = false
            [fetch]
            prune = false
            recurseSubmodules = no
            writeCommitGraph = false
            [push]
            followTags = false
            gpgSign = false
            recurseSubmodules = no
            [color]
            ui = never
            remote = never
            [advice]
            fetchShowForcedUpdates = false
            """;

    private final Path directory;
    private RemoteSettings remote;

    MirrorFiles(Path directory, String remoteUrl) {
        this.directory = directory;
        this.remote = RemoteSettings.fromUrl(remoteUrl);
    }

    ObjectFiles getObjects() {
        return new ObjectFiles(directory.resolve("objects"));
    }

    synchronized void replaceRemoteUrl(String remoteUrl) throws IOException {
        remote = RemoteSettings.fromUrl(remoteUrl);
        writeLayout();
    }

    /** Creates the repository, or rewrites its configuration. */
    synchronized void writeLayout() throws IOException {
        Files.createDirectories(directory.resolve("objects"));
        Files.createDirectories(directory.resolve("refs"));
        Files.createDirectories(directory.resolve(MAINLINE_REFLOG).getParent());
        // The directory may hold credentials.
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        writeIfDifferent("config", CONFIG + remote.config());
        writeIfDifferent(RemoteSettings.CREDENTIALS_FILE, remote.credentials());
        // Version 0.1.0 stored the remote's URL in this file.
        Files.deleteIfExists(directory.resolve("mergeq.config"));
        // This branch never exists, so git finds no attributes or mailmap in HEAD.
        writeIfDifferent("HEAD", "ref: refs/heads/unborn\n");
        // Git appends only to a reflog that exists.
        Files.writeString(directory.resolve(MAINLINE_REFLOG), "", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    /** Deletes the lock files of killed git processes. A fetch locks its pack with a {@code .keep} file. */
    void deleteLocks() throws IOException {
        deleteFiles(".*\\.(lock|keep)");
    }

    void deleteRefLock(String ref) throws GitException {
        try {
            Files.deleteIfExists(directory.resolve(ref + ".lock"));
        } catch (IOException e) {
            throw new GitException("cannot delete the lock of " + ref + ": " + e);
        }
    }

    /**
     * Deletes every ref, because git assumes that all objects that a ref reaches are present. It then restores a value
     * of the mainline ref whose objects were already on the disk, so that the next fetch omits them.
     */
    void rollBackRefs() throws IOException {
        List<MatchResult> entries = REFLOG_ENTRY
                .matcher(Files.readString(directory.resolve(MAINLINE_REFLOG), ISO_8859_1))
                .results()
                .toList();
        deleteRefs();
        if (!entries.isEmpty()) {
            long maxTimeS = parseEntryTime(entries.get(entries.size() - 1)) - MAX_WRITEBACK_DELAY_S;
            // The first entry is that of the clone, whose pack git has synced, or that of an earlier rollback.
            MatchResult restored = entries.stream()
                    .filter(entry -> parseEntryTime(entry) <= maxTimeS)
                    .reduce(entries.get(0), (older, newer) -> newer);
            Files.createDirectories(directory.resolve(MAINLINE_REF).getParent());
            Files.writeString(directory.resolve(MAINLINE_REF), restored.group(1) + "\n");
            Files.writeString(directory.resolve(MAINLINE_REFLOG), restored.group(), ISO_8859_1);
        }
    }

    void deleteRefsAndObjects() throws IOException {
        deleteRefs();
        deleteFiles("objects/.*|gc\\.log");
    }

    /** Frees the space of the objects first, because {@link #deleteRefs} writes files. */
    void deleteDownloads() throws IOException {
        deleteFiles("(objects|lfs)/.*");
        deleteRefs();
    }

    /** Unlike {@link Files#walk}, tolerates files that git deletes concurrently. */
    List<Path> listFiles() {
        return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile()))
                .filter(File::isFile)
                .map(File::toPath)
                .toList();
    }

    /** The commit graph in {@code objects/info} also makes git assume that commits are present. */
    private void deleteRefs() throws IOException {
        deleteFiles("(refs|logs|objects/info)/.*|packed-refs");
        writeLayout();
    }

    /** Replaces the file atomically, because git may be reading it. */
    private void writeIfDifferent(String name, String text) throws IOException {
        Path file = directory.resolve(name);
        if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), text.getBytes(UTF_8))) {
            Files.move(Files.writeString(directory.resolve(name + ".new"), text), file, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private void deleteFiles(String relativePathRegex) throws IOException {
        Pattern pattern = Pattern.compile(relativePathRegex);
        for (Path file : listFiles()) {
            if (pattern.matcher(directory.relativize(file).toString()).matches()) {
                Files.deleteIfExists(file);
            }
        }
    }

    private static long parseEntryTime(MatchResult entry) {
        return Long.parseLong(entry.group(2));
    }
}
