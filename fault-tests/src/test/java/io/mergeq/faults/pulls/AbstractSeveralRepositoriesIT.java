package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.QueueDetail;
import io.mergeq.cli.cluster.LocalCluster;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** One cluster lands the pull requests of two branches and of a second repository. The tests share it, so their order is fixed. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class AbstractSeveralRepositoriesIT {
    Deployment monorepo;
    Deployment tools;

    abstract TestHost startHost(Path directory, int port) throws IOException;

    /** Returns the arguments of {@code mergeq connect} for the second repository, besides its URL. */
    List<String> prepareSecondRepository() throws IOException {
        return List.of();
    }

    @BeforeAll
    void startDeployment() throws IOException {
        Path root = Deployment.createDirectory();
        monorepo = new Deployment(
                root,
                startHost(root.resolve("host"), LoopbackPorts.findFreeRange(1)),
                new Deployment.Settings(
                        1, 4, Duration.ofMillis(100), false, List.of("--coordinators=1", "--workers=1")));
        tools = monorepo.createRepository("tools");
        monorepo.getRepository()
                .runGit("push", monorepo.queryHost(host -> host.getPushUrl(TestHost.WRITERS.get(0))), "main:release-1");
        monorepo.getClient().getQueues().addQueue(new AddQueueRequest("releases", null, "release-*", null));
        monorepo.waitUntil("the queue of release-1", () -> listQueueNames().contains("releases/1"));
    }

    @AfterAll
    void stopDeployment() throws IOException {
        if (monorepo != null) {
            monorepo.closeAndDelete();
        }
    }

    @Test
    @Order(1)
    void connectProtectsEachQueuesBranchAndAddsARepositoryWithoutARestart() throws IOException {
        assertThat(monorepo.connectHost())
                .containsPattern("CONFIGURED [^\n]*branch release-1")
                .containsPattern("CONFIGURED [^\n]*branch mergeq/fence-release-1")
                .containsPattern("CONFIGURED [^\n]*branch mergeq/fence-\\*");
        Optional<ProcessHandle> coordinator = findCoordinatorProcess();

        String administratorToken = monorepo.queryHost(host -> Iterables.getLast(host.getConnectArguments()));
        assertThat(monorepo.runMergeq(Iterables.concat(
                        List.of(
                                "connect",
                                "--repository=" + tools.queryHost(TestHost::getCloneUrl),
                                administratorToken),
                        prepareSecondRepository())))
                .contains("Connected.");

        assertThat(findCoordinatorProcess()).isPresent().isEqualTo(coordinator);
        assertThat(listQueueNames()).containsExactly("default", "releases", "releases/1", "tools");
    }

    @Test
    @Order(2)
    void backportAndPullRequestOfASecondRepositoryLandOnTheirOwnBranches() {
        TestPullRequest feature = openPullRequest(monorepo, "feature", "main").requestLanding();
        TestPullRequest backport =
                openPullRequest(monorepo, "backport", "release-1").requestLanding();
        TestPullRequest tool = openPullRequest(tools, "tool", "main").requestLanding();

        Stream.of(feature, backport, tool)
                .forEach(pullRequest -> pullRequest.expectQueued().expectMerged());

        assertThat(listLandedFiles(monorepo, "main")).containsExactly("m0/feature.txt");
        assertThat(listLandedFiles(monorepo, "release-1")).containsExactly("m0/backport.txt");
        assertThat(listLandedFiles(tools, "main")).containsExactly("m0/tool.txt");
    }

    @Test
    @Order(3)
    void baseDecidesTheQueueAndWhichApprovalsCount() {
        TestPullRequest pullRequest =
                openPullRequest(monorepo, "retargeted", "release").requestLanding();
        pullRequest
                .expectStatus("targets release, which has no queue")
                .retargetPullRequest("main")
                .expectStatus("approv");
    }

    @Test
    @Order(10)
    void disconnectRemovesOnlyItsRepository() {
        assertThat(monorepo.disconnectHost("--repository=" + tools.queryHost(TestHost::getCloneUrl)))
                .containsPattern("CONFIGURED +the label mergeq is deleted")
                .doesNotContain("release-1");

        assertThat(listQueueNames()).containsExactly("default", "releases", "releases/1");
        assertThat(monorepo.connectHost("--check")).contains("The repository is ready.");
        assertThat(monorepo.queryHost(TestHost::checkTraffic))
                .filteredOn(check -> check.status() != CheckResult.Status.HOLDS)
                .isEmpty();
    }

    static TestPullRequest openPullRequest(Deployment deployment, String name, String base) {
        return new TestPullRequest(
                deployment,
                TestHost.WRITERS.get(0),
                name,
                base,
                deployment.getRepository().getInitialCommit(),
                Map.of("m0/" + name + ".txt", "text"));
    }

    private static List<String> listLandedFiles(Deployment deployment, String branch) {
        TestRepository repository = deployment.getRepository();
        repository.runGit("fetch", deployment.queryHost(host -> host.getPushUrl(TestHost.WRITERS.get(0))), branch);
        return repository
                .runGit("diff", "--name-only", repository.getInitialCommit(), "FETCH_HEAD")
                .lines()
                .toList();
    }

    private List<String> listQueueNames() {
        return Lists.transform(monorepo.getClient().getQueues().listQueues().queues(), QueueDetail::name);
    }

    private Optional<ProcessHandle> findCoordinatorProcess() throws IOException {
        return LocalCluster.load(monorepo.getClusterDirectory())
                .listNodes(NodeRole.COORDINATOR)
                .get(0)
                .findProcess();
    }
}
