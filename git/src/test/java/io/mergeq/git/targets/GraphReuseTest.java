package io.mergeq.git.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.git.testing.RequiresSandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When the target command is skipped, and when it runs on the mainline. */
@RequiresSandbox
class GraphReuseTest {
    private final Path directory;
    private final CommandFixture queue;

    GraphReuseTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        queue = new CommandFixture(directory, new CommandScheduler(2, Long.MAX_VALUE));
    }

    @AfterEach
    void abortRuns() {
        queue.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            echo edited >app/a                                                              ; 0
            echo edited >lib/b.c                                                            ; 0
            mkdir app/new && mv app/a app/new/a && touch lib/new.h                          ; 0
            touch lib/BUILD                                                                 ; 1
            chmod +x app/BUILD                                                              ; 1
            touch lib/new.c                                                                 ; 1
            mv lib/b.c lib/b.h                                                              ; 1
            mkdir lib/directory.c && touch lib/directory.c/file                             ; 1
            touch unowned                                                                   ; 1
            touch lib/.gitattributes                                                        ; 1
            ln -s a app/link                                                                ; 1
            echo edited >app/linked/file                                                    ; 1
            git init -q app/module && git -C app/module -c user.name=n -c user.email=e commit -qm m --allow-empty ; 1
            """)
    void runsOnlyForAnEditOfAnInput(String edit, int expectedRunCount) throws Exception {
        runInClone("mkdir app/linked && touch app/linked/file && ln -s ../app/linked lib/link");
        queue.remote.commitAndPush("main", "Add a link");
        String tip = queue.loadMainline();
        runInClone(edit);
        String commit = queue.remote.commitAndPush("edit", "Edit");
        queue.mirror.fetchCommits(List.of(commit));

        queue.analyzer.analyzeDiff(tip, commit);

        assertThat(queue.listRuns()).hasSize(1 + expectedRunCount);
    }

    @Test
    void submittedGraphServesItsStackButNoOtherChange() throws IOException {
        String tip = queue.loadMainline();
        String forgedGraph = """
                {"format": "mergeq-targets/1", "inputs": {}, "targets": [{"name": "forged", "paths": ["."]}]}""";
        String forgery = queue.createCommit(tip, Map.of("app/graph.json", forgedGraph));
        Map<String, String> otherFiles = Map.of("app/graph.json", CommandFixture.GRAPH, "app/BUILD", "other");
        assertThat(queue.analyzeTargets(tip, forgery)).contains("forged");

        assertThat(queue.analyzeTargets(forgery, queue.createCommit(forgery, otherFiles)))
                .containsExactly("forged");
        assertThat(queue.analyzeTargets(tip, queue.createCommit(tip, otherFiles)))
                .containsExactly("app");
        assertThat(queue.listRuns()).containsExactly("main", "main", "other");
    }

    @Test
    void burstOfSubmissionsDoesNotEvictTheMainlinesGraph() throws IOException {
        String tip = queue.loadMainline();
        queue.startAnalysis("blocked-1", AnalysisPriority.NORMAL);
        queue.startAnalysis("blocked-2", AnalysisPriority.NORMAL);
        List<CommandFixture.Analysis> analyses = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            analyses.add(queue.startAnalysis("change-" + index, AnalysisPriority.NORMAL));
        }
        queue.releaseRun("blocked-1");
        analyses.forEach(queue::awaitImpact);

        queue.analyzeTargets(tip, queue.createCommit(tip, Map.of("app/a", "edited")));

        assertThat(queue.listRuns()).containsOnlyOnce("main");
    }

    @Test
    void oldGraphServesNoOtherTree() throws IOException {
        String tip = queue.loadMainline();
        queue.advanceTime(GraphCache.MAX_REUSE_AGE);

        queue.analyzeTargets(tip, queue.createCommit(tip, Map.of("app/a", "edited")));

        assertThat(queue.listRuns()).hasSize(2);
    }

    @Test
    void commandRunsOnTheMainlineAfterAnInputHasLandedAndBeforeItsGraphExpires() throws Exception {
        queue.loadMainline();
        followMainline(queue.remote.pushToMainline(Map.of("app/a", "edited")));
        assertThat(queue.listRuns()).containsExactly("main");

        String oldTip = queue.mirror.fetchMainline();
        String commit = queue.createCommit(oldTip, Map.of("app/BUILD", "landed"));
        queue.analyzeTargets(oldTip, commit);
        queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", commit);
        followMainline(commit);
        followMainline(commit);
        assertThat(queue.listRuns()).containsExactly("main", "landed", "landed");

        queue.advanceTime(GraphCache.MAX_REUSE_AGE.dividedBy(2));
        followMainline(commit);
        assertThat(queue.listRuns()).hasSize(4);
        queue.advanceTime(Duration.ofHours(2));
        followMainline(commit);
        assertThat(queue.listRuns()).hasSize(4);
    }

    @Test
    void runThatStartedBeforeItsTreeLandedDoesNotReplaceTheRunOnTheMainline() throws Exception {
        queue.loadMainline();
        String commit = queue.startAnalysis("blocked", AnalysisPriority.NORMAL).newCommit();
        queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", commit);
        queue.mirror.fetchMainline();

        Future<?> refresh = queue.analyzer.followMainline(commit);
        queue.awaitRun("blocked");
        queue.releaseRun("blocked");
        refresh.get();

        await().atMost(CommandFixture.WAIT_TIMEOUT).until(() -> queue.listRuns().size() == 3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            tools/graph.sh                         ; tools/lib/helper.sh ; true
            sh "$PWD"/tools/graph.sh               ; tools/graph.sh      ; true
            cd tools && ./graph.sh                 ; tools/graph.sh      ; true
            sh 'my tools/graph.sh'                 ; my tools/graph.sh   ; true
            /usr/lib/graph --settings=app/file.xml ; app/file.xml        ; true
            /usr/lib/graph --settings=app/file.xml ; lib/graph           ; false
            """)
    void pathsInTheCommandAreInputs(String command, String path, boolean isInput) {
        assertThat(new CommandProgram(command).mayIncludePath(path)).isEqualTo(isInput);
    }

    @Test
    void replacedProgramHasAnotherVersion() throws IOException {
        Path script = Files.createFile(directory.resolve("graph.py"));
        CommandProgram program = new CommandProgram("python3 '" + script + "' targets");
        List<Long> version = program.readVersion();

        Files.setLastModifiedTime(script, FileTime.fromMillis(1_000));

        assertThat(program.readVersion()).isNotEqualTo(version);
    }

    private void followMainline(String tip) throws Exception {
        queue.mirror.fetchMainline();
        queue.advanceTime(Duration.ofMinutes(1));
        queue.analyzer.followMainline(tip).get();
    }

    private void runInClone(String script) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", script)
                        .directory(queue.remote.getCloneDirectory().toFile())
                        .start()
                        .waitFor())
                .isZero();
    }
}
