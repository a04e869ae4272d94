package io.mergeq.git.testing;

import io.mergeq.git.Git;
import io.mergeq.git.GitChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A bare remote whose default branch {@code main} has one commit, and a developer's clone that pushes to it. */
public final class TestRemote {
    public static final String MAINLINE = "main";
    public static final String AUTHOR = "Ada Author <ada@example.com>";

    private final Path remoteDirectory;
    private final Path cloneDirectory;
    private final Git remote;
    private final Git clone;

    /** Creates {@code remote.git} and {@code clone} in {@code directory}. */
    public TestRemote(Path directory) throws IOException {
        remoteDirectory =
                Files.createDirectories(directory.resolve("remote.git")).toAbsolutePath();
        cloneDirectory = Files.createDirectories(directory.resolve("clone"));
        remote = new Git(remoteDirectory);
        clone = new Git(cloneDirectory);
        remote.runCommand("init", "--bare", "--initial-branch=" + MAINLINE);
        clone.runCommand("init", "--initial-branch=" + MAINLINE);
        clone.runCommand("config", "user.name", "Ada Author");
        clone.runCommand("config", "user.email", "ada@example.com");
        writeFiles(Map.of("README", "A test repository\n"));
        commitAndPush(MAINLINE, "Initial commit");
    }

    public String getUrl() {
        return remoteDirectory.toString();
    }

    public Path getCloneDirectory() {
        return cloneDirectory;
    }

    /** Returns a runner in the bare remote. */
    public Git getRemoteGit() {
        return remote;
    }

    public Git getCloneGit() {
        return clone;
    }

    /** Pushes {@code branch} with one commit on the mainline's tip. {@code files} maps paths to contents. */
    public GitChange createBranch(String branch, Map<String, String> files) throws IOException {
        return createBranch(branch, MAINLINE, files);
    }

    /** Force-pushes {@code branch} with one commit on {@code startPoint}, a branch or commit of the remote. */
    public GitChange createBranch(String branch, String startPoint, Map<String, String> files) throws IOException {
        String base = checkOutRevision(startPoint);
        writeFiles(files);
        return new GitChange(branch, commitAndPush(branch, "Change " + branch), List.of(base));
    }

    /** Pushes one commit directly to the mainline, and returns it. */
    public String pushToMainline(Map<String, String> files) throws IOException {
        checkOutRevision(MAINLINE);
        writeFiles(files);
        return commitAndPush(MAINLINE, "Direct push");
    }

    /** Checks out {@code revision} of the remote in the clone, and returns its commit. */
    public String checkOutRevision(String revision) throws IOException {
        String commit = resolveRevision(revision);
        clone.runCommand("fetch", getUrl(), commit);
        clone.runCommand("checkout", "--force", "--detach", commit);
        return commit;
    }

    public void writeFiles(Map<String, String> files) throws IOException {
        for (Map.Entry<String, String> file : files.entrySet()) {
            Path path = cloneDirectory.resolve(file.getKey());
            Files.createDirectories(path.getParent());
            Files.writeString(path, file.getValue());
        }
    }

    /** Commits the clone's working tree, and pushes it, with force unless {@code branch} is the mainline. */
    public String commitAndPush(String branch, String message) throws IOException {
        clone.runCommand("add", "--all");
        clone.runWithInput(message, "commit", "--allow-empty", "--file=-");
        clone.runCommand("push", getUrl(), (branch.equals(MAINLINE) ? "" : "+") + "HEAD:refs/heads/" + branch);
        return clone.runCommand("rev-parse", "HEAD").getFirstLine();
    }

    public String resolveRevision(String revision) throws IOException {
        return remote.runCommand("rev-parse", "--verify", "--end-of-options", revision)
                .getFirstLine();
    }

    public String readMainlineFile(String path) throws IOException {
        return remote.runCommand("cat-file", "blob", MAINLINE + ":" + path).output();
    }

    /** Returns the change ids in the trailers of the mainline's commits, oldest first. */
    public List<String> listLandedChangeIds(String... logOptions) throws IOException {
        List<String> arguments = new ArrayList<>(
                List.of("log", "--reverse", "--format=%(trailers:key=Mergeq-Change-Id,valueonly)", MAINLINE));
        arguments.addAll(List.of(logOptions));
        return remote.runUnchecked("", arguments)
                .requireSuccess()
                .output()
                .lines()
                .filter(line -> !line.isEmpty())
                .toList();
    }

    /** Installs the shell commands {@code script} as the remote's hook {@code name}, such as {@code pre-receive}. */
    public void installHook(String name, String script) throws IOException {
        Path hook = Files.createDirectories(remoteDirectory.resolve("hooks")).resolve(name);
        Files.writeString(hook, "#!/bin/sh\n" + script);
        Files.setPosixFilePermissions(hook, PosixFilePermissions.fromString("rwx------"));
    }
}
