package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.BuildConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.GitChange;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@RequiresSandbox
class BuildHintsTest {
    private static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();
    private static final Path MAVEN_DIRECTORY = Path.of(System.getProperty("user.home"), ".m2");

    private final Path directory;
    private final TestRemote remote;

    BuildHintsTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.remote = new TestRemote(directory);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "lib/a.c:1 | first",
                "$PWD/lib/a.c:5:9 | second",
                "/copy/of/lib/a.c:1 | first",
                "./lib/a.c | second first",
                "lib/a.c:3 b.c | third second first",
                "a.c:99999 app/b.c:1 | third second first",
                "ib/a.c :1 --help ../lib/a.c unknown.c:4 | ''"
            })
    void ranksTheChangesThatModifiedTheNamedLocations(String locations, String expectedIds) throws IOException {
        String mainline = remote.pushToMainline(Map.of("lib/a.c", "1\n2\n3\n4\n5\n"));
        List<GitChange> changes = List.of(
                remote.createBranch("first", Map.of("lib/a.c", "x\n2\n3\n4\n5\n")),
                remote.createBranch("second", Map.of("lib/a.c", "1\n2\n3\n4\nx\n")),
                remote.createBranch("third", Map.of("app/b.c", "x\n")),
                remote.createBranch("head", Map.of("other.c", "x\n")));

        List<String> hints = findHints(
                "printf '%s\\r\\n' " + locations + " >\"$MERGEQ_ERROR_LOCATIONS_FILE\"; false", mainline, changes);

        assertThat(String.join(" ", hints)).isEqualTo(expectedIds);
    }

    @Test
    void findsTheChangeThatEditedAnIdentifierOfALandedLine() throws IOException {
        String mainline =
                remote.pushToMainline(Map.of("api.h", "long get_size();\n", "main.c", "return get_size();\n"));
        List<GitChange> changes =
                new ArrayList<>(List.of(remote.createBranch("cause", Map.of("api.h", "void get_size();\n"))));
        for (int index = 0; index < 4; index++) {
            changes.add(remote.createBranch("other" + index, Map.of(index + ".c", "return get_sizes();\n")));
        }

        assertThat(findHints("printf 'a\\0b:1\\nmain.c:1' >\"$MERGEQ_ERROR_LOCATIONS_FILE\"; false", mainline, changes))
                .containsExactly("cause");
    }

    @Test
    void mavenRecipeNamesBothChangesOfAConflictAmongTwelve() throws IOException {
        String client = "package p;\nclass Client {\n//1\n\n\n\n//2\n}\n";
        String mainline = remote.pushToMainline(Map.of(
                "pom.xml", """
                <project><modelVersion>4.0.0</modelVersion><groupId>a</groupId><artifactId>a</artifactId><version>1</version>
                <build><sourceDirectory>src</sourceDirectory><plugins>
                <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.16.0</version></plugin>
                <plugin><artifactId>maven-resources-plugin</artifactId><version>3.5.0</version></plugin>
                <plugin><artifactId>maven-surefire-plugin</artifactId><version>3.6.1</version></plugin>
                <plugin><artifactId>maven-jar-plugin</artifactId><version>3.5.1</version></plugin>
                </plugins></build></project>
                """,
                "src/p/Api.java", "package p;\nclass Api { static int size() { return 0; } }\n",
                "src/p/Client.java", client));
        List<GitChange> changes = new ArrayList<>(List.of(
                remote.createBranch(
                        "rename",
                        Map.of("src/p/Api.java", "package p;\nclass Api { static int count() { return 0; } }\n")),
                remote.createBranch("call", Map.of("src/p/Client.java", client.replace("//1", "int a = Api.size();"))),
                remote.createBranch("same-file", Map.of("src/p/Client.java", client.replace("//2", "int b;")))));
        while (changes.size() < 12) {
            String name = "Other" + changes.size();
            changes.add(remote.createBranch(
                    name, Map.of("src/p/" + name + ".java", "package p;\nclass " + name + " {}\n")));
        }
        String command = """
                printf '#!/bin/sh\\nMAVEN_USER_HOME=%1$s exec %2$s/mvnw "$@"' >mvnw
                chmod +x mvnw
                %2$s/recipes/maven.py build --offline -Dmaven.repo.local=%1$s/repository
                """.formatted(MAVEN_DIRECTORY, CHECKOUT);

        assertThat(findHints(command, mainline, changes)).containsExactly("call", "rename");
    }

    private List<String> findHints(String command, String mainline, List<GitChange> changes) throws IOException {
        SandboxConfig sandbox = new SandboxConfig(
                SandboxConfig.Type.BUBBLEWRAP,
                List.of(CHECKOUT, MAVEN_DIRECTORY),
                List.of(),
                List.of(),
                Optional.empty());
        BuildConfig config = new BuildConfig(remote.getUrl(), command, ExecutorFixture.LONG_DURATION, sandbox);
        try (ExecutorFixture fixture =
                new ExecutorFixture(directory.resolve("worker"), config, ExecutorFixture.LONG_DURATION)) {
            ExecutorFixture.StartedBuild build = fixture.startBuild(mainline, changes.toArray(GitChange[]::new));
            BuildReport report = build.awaitReport();
            assertThat(report.result()).as(fixture.getLog(build)).isEqualTo(BuildResult.FAILED);
            return report.hintedChanges().stream().map(ChangeId::value).toList();
        }
    }
}
