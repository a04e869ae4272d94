package io.mergeq.git.submission;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LandedChangesTest {
    @Test
    void readsHistoryOfAllMergeBasesInOneCommand(@TempDir Path directory) throws IOException {
        TestQueue queue = new TestQueue(directory);
        TestRemote remote = queue.remote;
        String earlyTopic = remote.createBranch("early", Map.of("early", "1")).commit();
        ChangeId parent =
                queue.submitNewBranch("parent", "main", Map.of("parent", "1")).getId();
        queue.landChange("parent");
        String lateTopic = remote.createBranch("late", Map.of("late", "1")).commit();
        for (String name : List.of("main", "parent")) {
            remote.checkOutRevision(name);
            remote.getCloneGit().runCommand("merge", earlyTopic, lateTopic);
            remote.commitAndPush(name, "Use both topics");
        }
        Path traceFile = directory.resolve("trace");
        BranchReader reader = new BranchReader(queue.mirror.getGit().withVariable("GIT_TRACE", traceFile.toString()));
        FetchedBranch branch = reader.readBranch("parent", new BranchFetcher(queue.mirror).fetchTips("parent"));
        Files.delete(traceFile);

        LandedChanges landed = new LandedChanges(reader, queue, branch, branch.mainlineCommit());

        assertThat(branch.mergeBases()).containsExactlyInAnyOrder(earlyTopic, lateTopic);
        assertThat(landed.isMergedIntoBranch(parent)).isTrue();
        assertThat(Files.readAllLines(traceFile))
                .filteredOn(line -> line.contains("git log"))
                .as("one command for the mainline and one for the merge bases")
                .hasSize(2);
    }
}
