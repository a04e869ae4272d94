package io.mergeq.git.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.config.SandboxConfig;
import io.mergeq.git.Mirror;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.sandbox.Sandbox;
import io.mergeq.sandbox.SharedCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reused checkout must equal a new one, whatever the earlier trees and their commands were. */
@RequiresSandbox
class TreeCheckoutTest {
    private final Path directory;
    private final TestRemote remote;
    private final Mirror mirror;
    private final SharedCache cache;
    private final TreeCheckout checkout;
    private final String mainlineTree;
    private int branchCount;

    TreeCheckoutTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        Path dataDirectory = directory.resolve("coordinator");
        remote = new TestRemote(directory);
        remote.pushToMainline(Map.of("lib/BUILD", "main\n"));
        mirror = Mirror.open(dataDirectory.resolve("mirror"), remote.getUrl());
        mainlineTree = mirror.readTreeId(mirror.fetchMainline());
        cache = new SharedCache(dataDirectory, "cache");
        checkout = new TreeCheckout(
                mirror, Sandbox.open(SandboxConfig.DEFAULT, dataDirectory), dataDirectory.resolve("checkout"));
    }

    @Test
    void filesMovedIntoASubmoduleDoNotSurvive() throws Exception {
        checkOutTree(addSubmodule(createTree(Map.of("forged/BUILD", "forged"))));
        Files.move(resolvePath("forged"), resolvePath("submodule/forged"));

        checkOutTree(addSubmodule(mainlineTree));

        assertThat(resolvePath("submodule")).isEmptyDirectory();
    }

    @Test
    void attributesOfAnEarlierTreeDoNotSurvive() throws Exception {
        checkOutTree(createTree(Map.of(".gitattributes", "BUILD eol=crlf\n")));
        assertThat(Files.readString(resolvePath("lib/BUILD"))).isEqualTo("main\r\n");

        checkOutTree(mainlineTree);

        assertThat(Files.readString(resolvePath("lib/BUILD"))).isEqualTo("main\n");
    }

    @Test
    void extendedAttributeOfADirectoryDoesNotSurvive() throws Exception {
        checkOutTree(mainlineTree);
        // The command starts after the timestamp of its checkout.
        awaitTimeAfter(Files.getLastModifiedTime(checkout.getDirectory().resolveSibling("timestamp")));
        Files.setAttribute(resolvePath("lib"), "user:name", ByteBuffer.allocate(1));

        checkOutTree(mainlineTree);

        assertThat(Files.readAttributes(resolvePath("lib"), "user:*")).isEmpty();
    }

    @Test
    void editedFileIsNewerThanACacheThatWasRenewedOnTheSameTree() throws Exception {
        String tree = createTree(Map.of("lib/BUILD", "edit\n"));
        publishCache();
        checkOutTree(tree);
        FileTime renewalTime = awaitTimeAfter(Files.getLastModifiedTime(resolvePath("lib/BUILD")));
        publishCache();

        checkOutTree(tree);

        assertThat(Files.getLastModifiedTime(resolvePath("lib/BUILD"))).isGreaterThanOrEqualTo(renewalTime);
    }

    private void checkOutTree(String tree) throws IOException, InterruptedException {
        try (SharedCache.Lease lease = cache.openLease()) {
            checkout.checkOutTree(tree, lease);
        }
    }

    /** Simulates a run on the mainline in another checkout. */
    private void publishCache() throws IOException, InterruptedException {
        try (SharedCache.Lease lease = cache.openLease()) {
            lease.publishLayer(mainlineTree);
        }
    }

    private Path resolvePath(String path) {
        return checkout.getDirectory().resolve(path);
    }

    private String createTree(Map<String, String> files) throws IOException {
        String commit = remote.createBranch("branch-" + branchCount++, files).commit();
        mirror.fetchCommits(List.of(commit));
        return mirror.readTreeId(commit);
    }

    private String addSubmodule(String tree) throws IOException {
        String entries = mirror.getGit().runCommand("ls-tree", tree).output();
        return mirror.getGit()
                .runWithInput(entries + "160000 commit " + "1".repeat(40) + "\tsubmodule\n", "mktree")
                .getFirstLine();
    }

    /** Returns the file system's time, once that is after {@code time}. */
    private FileTime awaitTimeAfter(FileTime time) {
        return await().atMost(CommandFixture.WAIT_TIMEOUT)
                .until(
                        () -> Files.getLastModifiedTime(Files.createTempFile(directory, "time", "")),
                        now -> now.compareTo(time) > 0);
    }
}
