package io.mergeq.git.targets;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.git.Mirror;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each tree has its own {@code graph.sh}, which runs before the graph is printed. */
@RequiresSandbox
class TargetCommandIsolationTest {
    private static final String GRAPH = "{format: mergeq-targets/1, targets: [{name: script, paths: [graph.sh]}]}";
    private static final String SECRET = "registry-password";

    private final TestRemote remote;
    private final Mirror mirror;
    private final TargetAnalyzer analyzer;
    private int branchCount;

    TargetCommandIsolationTest(@TempDir Path directory) throws IOException {
        remote = new TestRemote(directory);
        remote.pushToMainline(Map.of("graph.sh", "touch ~/landed", "lib/file", "text"));
        mirror = Mirror.open(directory.resolve("coordinator/mirror"), remote.getUrl());
        SandboxConfig sandbox = new SandboxConfig(
                SandboxConfig.Type.BUBBLEWRAP, List.of(), List.of(), List.of("TOKEN=" + SECRET), Optional.empty());
        analyzer = TargetAnalyzer.create(
                mirror,
                new RepositoryConfig(
                                remote.getUrl(),
                                Optional.of("sh graph.sh\necho '" + GRAPH + "'"),
                                Duration.ofMinutes(1))
                        .withSandbox(sandbox));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            touch ~/.npmrc                    | test ! -e ~/.npmrc
            rm ~/landed                       | test -e ~/landed
            touch /tmp/file                   | test ! -e /tmp/file
            mkfifo lib/pipe                   | test ! -e lib/pipe
            git init --quiet                  | test ! -e .git
            (sleep 600 &)                     | ! grep -x sleep /proc/[0-9]*/comm
            """)
    void unlandedTreeLeavesNothingForTheNextRun(String firstScript, String secondScript) throws IOException {
        assertThat(analyzeScript(firstScript).targets()).containsExactly("script");
        assertThat(analyzeScript(secondScript).targets()).containsExactly("script");
    }

    @Test
    void failedRunLeavesNothingForTheNextRun() throws IOException {
        assertThat(analyzeScript("touch ~/.npmrc; exit 1").targets()).containsExactly("*");
        assertThat(analyzeScript("test ! -e ~/.npmrc").targets()).containsExactly("script");
    }

    @Test
    void errorMessageHasNoPartOfAConfiguredValue() throws IOException {
        assertThat(analyzeScript("echo \"token $TOKEN\" >&2; exit 1").reason()).endsWith("token $TOKEN");
        assertThat(analyzeScript("printf '%s%1008s' \"$TOKEN\" end >&2; exit 1").reason())
                .endsWith("status 1: end");
    }

    @Test
    void cacheFollowsTheMainlineWhileEveryRunHasOnePath() throws Exception {
        assertThat(analyzeScript("test ! -e ~/path").targets()).containsExactly("script");
        String oldTip = mirror.fetchMainline();
        String tip = remote.createBranch("landed", Map.of("graph.sh", "pwd >~/path; rm ~/landed"))
                .commit();
        mirror.fetchCommits(List.of(tip));
        analyzer.analyzeDiff(oldTip, tip);
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", tip);
        mirror.fetchMainline();

        analyzer.followMainline(tip).get();

        assertThat(analyzeScript("test ! -e ~/landed && test \"$(cat ~/path)\" = \"$PWD\"")
                        .targets())
                .containsExactly("script");
    }

    private TargetImpact analyzeScript(String script) throws IOException {
        String commit = remote.createBranch("branch-" + branchCount++, Map.of("graph.sh", script))
                .commit();
        String mainline = mirror.fetchMainline();
        mirror.fetchCommits(List.of(commit));
        return analyzer.analyzeDiff(mainline, commit).computeImpact(Map.of(), Integer.MAX_VALUE);
    }
}
