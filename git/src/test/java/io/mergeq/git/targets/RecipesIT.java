package io.mergeq.git.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the Maven and npm recipes with the real tools. The npm test is skipped unless {@code npm} is on the path. */
class RecipesIT {
    private static final Path CHECKOUT = Path.of("..").toAbsolutePath();

    @TempDir
    Path directory;

    @TempDir
    Path outputDirectory;

    @BeforeEach
    void requirePython() throws Exception {
        assumeTrue(runShell("command -v python3") == 0, "python3 is not on PATH");
    }

    @Test
    void mavenModulesAreTargets() throws Exception {
        writePom(
                ".",
                "root",
                "<modules><module>libs</module><module>app/pom.xml</module></modules>"
                        + "<profiles><profile><id>extra</id><modules><module>extra</module></modules></profile></profiles>"
                        + "<dependencyManagement>" + formatDependency("app") + "</dependencyManagement>");
        writePom("libs", "libs", "<modules><module>text</module><module>broken</module></modules>");
        writePom(
                "libs/text",
                "text",
                "<parent><groupId>example</groupId><artifactId>libs</artifactId><version>1</version></parent>");
        writePom(
                "libs/broken",
                "broken",
                "<build><plugins><plugin><groupId>example</groupId><artifactId>absent</artifactId><version>1</version>"
                        + "<executions><execution><goals><goal>run</goal></goals></execution></executions></plugin></plugins></build>");
        writePom("app", "app", formatDependency("text"));
        writePom("extra", "extra", "");
        writeFile("libs/*.txt", "");
        writeFile("mvnw", "#!/bin/sh\nexec '" + CHECKOUT + "/mvnw' --offline \"$@\"\n");
        assertThat(directory.resolve("mvnw").toFile().setExecutable(true)).isTrue();

        assertThat(readTargets("maven"))
                .containsExactly(
                        new Target(".", List.of(), List.of()),
                        new Target("app", List.of("app"), List.of("libs/text")),
                        new Target("extra", List.of("extra"), List.of()),
                        new Target("libs", List.of("libs/pom.xml"), List.of()),
                        new Target("libs/broken", List.of("libs/broken", "libs/pom.xml"), List.of()),
                        new Target("libs/text", List.of("libs/pom.xml", "libs/text"), List.of("libs")));
        assertBuildStatus("maven", "app", 0);
        assertBuildStatus("maven", "libs/broken", 1);

        writeFile("README.md", "text");
        writeFile(".mergeq/ignored-paths", "\ufeff*.md\r\n\r\n# A comment\r\n/absent/\r\n");
        readTargets("maven");
        assertThat(GraphParser.parseGraph("output", Files.readString(outputDirectory.resolve("output")), path -> true)
                        .findOwners("README.md"))
                .containsExactly("ignored:README.md");
        assertBuildStatus("maven", "ignored:README.md", 0);

        writePom("libs/broken", "broken", "");
        assertBuildStatus("maven", "extra", 0);
    }

    @Test
    void npmWorkspacesAreTargets() throws Exception {
        assumeTrue(runShell("command -v npm") == 0, "npm is not on PATH");
        writePackage(".", "'name':'root','workspaces':['packages/*']");
        writePackage(
                "packages/lib",
                "'name':'@example/lib','scripts':{'build':'touch built; while test -e built; do sleep 1; done &'}");
        writePackage(
                "packages/app",
                "'name':'app','devDependencies':{'@example/lib':'*'},'scripts':{'test':'test -e ../../node_modules/@example/lib/built'}");
        writePackage("packages/broken", "'name':'broken','scripts':{'test':'node test.js'}");
        writeFile(
                "packages/broken/test.js",
                "console.log('src/a.ts(7,1): error', '\\nsrc/b.ts:1:1 warning');\nthrow new Error();\n");
        assertThat(runShell("npm install --package-lock-only")).isZero();

        assertThat(readTargets("npm"))
                .containsExactly(
                        new Target("packages/app", List.of("packages/app"), List.of("packages/lib")),
                        new Target("packages/broken", List.of("packages/broken"), List.of()),
                        new Target("packages/lib", List.of("packages/lib"), List.of()));
        assertBuildStatus("npm", "packages/app", 0);
        assertBuildStatus("npm", "*", 1);
        assertThat(outputDirectory.resolve("failed-targets")).hasContent("packages/broken");
        assertThat(Files.readAllLines(outputDirectory.resolve("error-locations")))
                .containsExactly("packages/broken/src/a.ts:7", directory.toRealPath() + "/packages/broken/test.js:2");
    }

    @Test
    void npmBuildOfAffectedTargetsFindsEveryBrokenFile() throws Exception {
        assumeTrue(runShell("command -v npm") == 0, "npm is not on PATH");
        writePackage(".", "'name':'root','workspaces':['packages/*'],'devDependencies':{'lint':'*'}");
        writePackage("packages/lint", "'name':'lint'");
        writePackage("packages/api", "'name':'api'");
        writePackage("packages/api/client", "'name':'client'");
        writePackage("packages/money", "'name':'money'");
        writePackage("vendor/bridge", "'name':'bridge','dependencies':{'money':'*'}");
        writePackage(
                "packages/app",
                "'name':'app','scripts':{'test':'node index.js'},"
                        + "'dependencies':{'client':'file:../api/client','bridge':'file:../../vendor/bridge'}");
        Map<String, String> files = Map.of(
                "packages/lint/index.js", "",
                "packages/api/client/index.js", "",
                "packages/money/index.js", "",
                "vendor/bridge/index.js", "require('money');",
                "packages/app/index.js", "require('lint'); require('client'); require('bridge');");
        writeFiles(files);
        assertThat(runShell("npm install --package-lock-only")).isZero();

        assertBreakagesAreFound("npm", files, "not valid");
    }

    @Test
    void npmRootPackageIsBuiltUnlessItOnlyRunsTheWorkspaces() throws Exception {
        assumeTrue(runShell("command -v npm") == 0, "npm is not on PATH");
        writePackage(".", "'name':'root','workspaces':['packages/*'],'scripts':{'test':'node main.js'}");
        writePackage("packages/money", "'name':'money'");
        Map<String, String> files = Map.of("main.js", "require('money');", "packages/money/index.js", "");
        writeFiles(files);
        assertThat(runShell("npm install --package-lock-only")).isZero();
        assertBreakagesAreFound("npm", files, "not valid");

        writePackage(".", "'name':'root','workspaces':['packages/*'],'scripts':{'test':'npm test --workspaces'}");
        assertThat(readTargets("npm")).extracting(Target::name).containsExactly("packages/money");
    }

    @Test
    void npmBuildsACycleWithoutItsDevelopmentEdgeAndFindsAWorkspaceInASubmodule() throws Exception {
        assumeTrue(runShell("command -v npm") == 0, "npm is not on PATH");
        writePackage(".", "'name':'root','workspaces':['packages/*']");
        writePackage("packages/core", "'name':'core','devDependencies':{'kit':'*'},'scripts':{'build':'touch built'}");
        writePackage("packages/kit", "'name':'kit','dependencies':{'core':'*'},'scripts':{'build':'rm ../core/built'}");
        assertThat(runShell("npm install --package-lock-only")).isZero();
        assertBuildStatus("npm", "packages/core", 0);
        assertBuildStatus("npm", "packages/kit", 0);

        Files.delete(directory.resolve("packages/kit/package.json"));
        writeFile(".gitmodules", "[submodule \"kit\"]\npath = packages/kit\n");
        assertThat(listAffectedTargets("npm", "packages/core/index.js")).contains("packages/kit");
    }

    @Test
    void mavenGraphHasInheritedAndIndirectDependencies() throws Exception {
        String parent = "<parent><groupId>example</groupId><artifactId>%s</artifactId><version>1</version>"
                + "<relativePath>../%1$s</relativePath></parent>";
        writePom(
                ".",
                "root",
                "<name>&eacute;</name><modules><module>money</module><module>child</module><module>literal</module>"
                        + "<module>remote</module><module>shared</module><module>other</module><module>two</module><module>two/second.xml</module></modules>"
                        + "<profiles><profile><modules><module>absent</module></modules></profile></profiles>");
        writePom("money", "money_${scala}", "");
        writePom("base", "base", formatDependency("money_${scala}"));
        writePom("child", "child", parent.formatted("base"));
        writePom("literal", "literal", formatDependency("money_2"));
        writePom("remote", "remote", parent.formatted("published"));
        writePom("shared", "shared", "<build><sourceDirectory>${basedir}/../money/src</sourceDirectory></build>");
        writePom("other", "other", "<build><configuration><image>${name}:${version}</image></configuration></build>");
        writePom("two", "second", formatDependency("money_2"));
        Files.move(directory.resolve("two/pom.xml"), directory.resolve("two/second.xml"));
        writePom("two", "first", "");
        writeFile("mvnw", "#!/bin/sh\necho \"$@\"; exit 1\n");
        assertThat(directory.resolve("mvnw").toFile().setExecutable(true)).isTrue();

        assertThat(listAffectedTargets("maven", "money/src/Money.java"))
                .containsExactlyInAnyOrder("money", "child", "literal", "remote", "shared", "two");
        assertBuildStatus("maven", "shared", 1);
        assertThat(outputDirectory.resolve("output")).content().contains("./money/pom.xml,./pom.xml,./shared/pom.xml");

        writePom(".", "root", "<modules><module>${variant}</module></modules>");
        assertThat(listAffectedTargets("maven", "money/src/Money.java")).contains("literal");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<directory>${main.basedir}/libs/money/src</directory>",
                "<directory>${project.parent.basedir}/libs/money/src</directory>",
                "<directory>${defined.by.a.plugin}/libs/money/src</directory>",
                "<directory>${project.build.directory}/../../../libs/money</directory>",
                "<directory>../../libs</directory>",
                "<directory>../../libs/${defined.by.a.plugin}/src</directory>",
                "<directory>../..</directory><include>libs/money/src/*.java</include>",
                "<directory>../..</directory><includes><include>*/money/src/*.java</include></includes>",
                "<fileset dir='${main.basedir}' includes='l*/*/src/*.java' excludes='**/target/**'/>",
                "<directory>..\\..\\libs\\money</directory>",
                "<arguments>-o out -I../../libs/money/api.yaml</arguments>",
                "<urls>a.yaml,file:${basedir}/../../libs/money/api.yaml</urls>",
                "<copy dir='../../libs/money/src'/>",
                "<artifact>${money.coordinates}</artifact>",
                "<artifact>example:${money.id}:1</artifact>"
            })
    void mavenGraphHasAModuleThatASettingNames(String setting) throws Exception {
        String parent = "<parent><groupId>example</groupId><artifactId>root</artifactId><version>1</version>"
                + "<relativePath>../..</relativePath></parent>";
        writePom(
                ".",
                "root",
                "<url>https://example.com/${site}/libs/money/</url><modules><module>libs/money</module><module>apps/app</module><module>apps/other</module></modules>"
                        + "<properties><main.basedir>${project.basedir}/../..</main.basedir><loop>a/${loop}</loop>"
                        + "<money.id>money</money.id><money.coordinates>example:${money.id}:1</money.coordinates></properties>"
                        + "<build><configuration><includes>**/*.java</includes><argLine>-Droot=${main.basedir}</argLine></configuration><output>${project.build.directory}/${name}</output><report>../${project.artifactId}/a.xml</report></build>");
        writePom("libs/money", "money", parent);
        writePom("apps/other", "other", parent);
        writePom("apps/app", "app", parent + "<build><configuration>" + setting + "</configuration></build>");

        assertThat(listAffectedTargets("maven", "libs/money/src/Money.java"))
                .containsExactlyInAnyOrder("libs/money", "apps/app");
        assertThat(listAffectedTargets("maven", "apps/other/pom.xml")).containsExactly("apps/other");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'build':'touch built' | 'root':'file:..'",
                "'prebuild':'touch built','build':'npm run build --workspaces' | \"\"",
                "'build':'touch built && npm run build --workspaces' | \"\""
            })
    void npmBuildsTheRootBeforeAWorkspaceThatNeedsIt(String scripts, String dependencies) throws Exception {
        assumeTrue(runShell("command -v npm") == 0, "npm is not on PATH");
        writePackage(".", "'name':'root','workspaces':['example'],'scripts':{" + scripts + "}");
        writePackage(
                "example",
                "'name':'example','scripts':{'build':'test -e ../built'},'dependencies':{" + dependencies + "}");
        assertThat(runShell("npm install --package-lock-only")).isZero();

        assertBuildStatus("npm", String.join("\n", listAffectedTargets("npm", "example/README.md")), 0);
    }

    /** Each broken file still compiles, so that only a dependent module fails. */
    @Test
    void mavenBuildOfAffectedTargetsFindsEveryBrokenFile() throws Exception {
        String plugins = Pattern.compile(
                        "<artifactId>maven-(resources|compiler|surefire|jar)-plugin</artifactId>\\s*<version>.*</version>")
                .matcher(Files.readString(CHECKOUT.resolve("pom.xml")))
                .results()
                .map(match -> "<plugin>" + match.group() + "</plugin>")
                .collect(Collectors.joining());
        String build = "<build><pluginManagement><plugins>" + plugins + "</plugins></pluginManagement></build>";
        writePom(
                ".",
                "root",
                "<modules><module>money</module><module>text</module><module>shared</module><module>app</module></modules>"
                        + build);
        writePom("base", "base", formatJarDependency("money") + build);
        writeJarPom("money", "root", "..", "");
        writeJarPom("shared", "root", "..", "");
        writeJarPom("text", "base", "../base", "");
        writeJarPom(
                "app",
                "root",
                "..",
                formatJarDependency("text") + "<build><sourceDirectory>../shared/app</sourceDirectory></build>");
        Map<String, String> files = Map.of(
                "money/src/main/java/Money.java", "class Money {}",
                "text/src/main/java/Text.java", "class Text extends Money {}",
                "shared/app/App.java", "class App extends Text {}");
        writeFiles(files);
        writeFile("shared/app/Main.java", "class Main extends App {}");
        writeFile(
                "mvnw",
                "#!/bin/sh\nrm -rf */target; MAVEN_OPTS=-XX:TieredStopAtLevel=1 exec '" + CHECKOUT
                        + "/mvnw' --offline \"$@\"\n");
        assertThat(directory.resolve("mvnw").toFile().setExecutable(true)).isTrue();

        assertBreakagesAreFound("maven", files, "class Renamed {}");
    }

    @Test
    void mavenModuleAffectsTheUsersOfARemoteArtifactThatDependsOnIt() throws Exception {
        writePom(
                ".",
                "root",
                "<modules><module>money</module><module>app</module><module>plain</module><module>unknown</module></modules>"
                        + "<profiles><profile><id>extra</id><modules><module>extra</module></modules></profile></profiles>");
        writePom("money", "money", "");
        writePom("app", "app", formatDependency("framework"));
        writePom("plain", "plain", formatDependency("library"));
        writePom("extra", "extra", formatDependency("library"));
        writePom("unknown", "unknown", formatDependency("absent"));
        writeRepositoryPom("framework", formatDependency("money"));
        writeRepositoryPom("library", "");
        writeFile("mvnw", """
                #!/bin/sh
                case $* in *verify) echo "$@"; exit;; esac
                MAVEN_OPTS=-XX:TieredStopAtLevel=1 exec '%s/mvnw' --offline -Dmaven.repo.local="$PWD/repository" -Dmaven.repo.local.tail='%s' "$@"
                """.formatted(CHECKOUT, System.getProperty("localRepository")));
        assertThat(directory.resolve("mvnw").toFile().setExecutable(true)).isTrue();

        assertThat(listAffectedTargets("maven", "money/src/A.java"))
                .containsExactlyInAnyOrder("money", "app", "unknown");

        writePom("unknown", "unknown", "");
        writePom("extra", "extra", "");
        assertBuildStatus("maven", "app", 0);
        assertThat(outputDirectory.resolve("output")).content().contains(" ./app/pom.xml,./money/pom.xml,./pom.xml ");

        writeFile("mvnw", "#!/bin/sh\nexit 1\n");
        assertThat(listAffectedTargets("maven", "money/src/A.java")).containsExactlyInAnyOrder("money", "app", "plain");
    }

    @Test
    void mavenBuildsAllModulesIfAnAggregatorFailsWithoutThem() throws Exception {
        writePom(".", "root", "<modules><module>store</module><module>app</module></modules>");
        writePom("store", "store", "");
        writePom("app", "app", "");
        writeFile("mvnw", """
                #!/bin/sh
                case $* in *./pom.xml*) echo '[ERROR] Failed to execute goal a on project root: no jar'; exit 1;; esac
                echo "ran $*"
                """);
        assertThat(directory.resolve("mvnw").toFile().setExecutable(true)).isTrue();

        assertBuildStatus("maven", "store", 0);

        assertThat(outputDirectory.resolve("output")).content().endsWith("ran --batch-mode --fail-at-end verify\n");
        assertThat(outputDirectory.resolve("failed-targets")).doesNotExist();
    }

    private void writeRepositoryPom(String artifactId, String content) throws IOException {
        String module = "repository/example/" + artifactId + "/1";
        writePom(module, artifactId, content);
        Files.move(directory.resolve(module + "/pom.xml"), directory.resolve(module + "/" + artifactId + "-1.pom"));
    }

    private void writeJarPom(String module, String parent, String parentPath, String content) throws IOException {
        writeFile(
                module + "/pom.xml",
                "<project><modelVersion>4.0.0</modelVersion><parent><groupId>example</groupId><artifactId>" + parent
                        + "</artifactId><version>1</version><relativePath>" + parentPath
                        + "</relativePath></parent><artifactId>" + module + "</artifactId>" + content + "</project>");
    }

    private static String formatJarDependency(String artifactId) {
        return formatDependency(artifactId).replace("<type>pom</type>", "");
    }

    /** Gives each of {@code files} in turn the {@code brokenContent}, which fails the full build. */
    private void assertBreakagesAreFound(String recipe, Map<String, String> files, String brokenContent)
            throws Exception {
        assertBuildStatus(recipe, "*", 0);
        for (Map.Entry<String, String> file : files.entrySet()) {
            writeFile(file.getKey(), brokenContent);
            assertBuildStatus(recipe, String.join("\n", listAffectedTargets(recipe, file.getKey())), 1);
            writeFile(file.getKey(), file.getValue());
        }
    }

    private Set<String> listAffectedTargets(String recipe, String path) throws Exception {
        GraphUnion graph = new GraphUnion(List.of(new TargetGraph(readTargets(recipe))));
        Set<String> owners = graph.findOwners(List.of(path));
        return owners.isEmpty() ? Set.of("*") : graph.findTransitiveDependents(owners);
    }

    private void writeFiles(Map<String, String> files) throws IOException {
        for (Map.Entry<String, String> file : files.entrySet()) {
            writeFile(file.getKey(), file.getValue());
        }
    }

    private List<Target> readTargets(String recipe) throws Exception {
        assertThat(runShell("'" + CHECKOUT + "/recipes/" + recipe + ".py' targets 2>/dev/null"))
                .isZero();
        ObjectMapper mapper = new ObjectMapper();
        return List.of(mapper.treeToValue(
                mapper.readTree(outputDirectory.resolve("output").toFile()).get("targets"), Target[].class));
    }

    private void assertBuildStatus(String recipe, String target, int expectedStatus) throws Exception {
        Files.writeString(outputDirectory.resolve("targets"), target + "\n");
        int status = runShell("'" + CHECKOUT + "/recipes/" + recipe + ".py' build");
        assertThat(status)
                .as(Files.readString(outputDirectory.resolve("output")))
                .isEqualTo(expectedStatus);
    }

    private int runShell(String command) throws Exception {
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputDirectory.resolve("output").toFile());
        builder.environment()
                .putAll(Map.of(
                        "MERGEQ_TARGETS_FILE", outputDirectory + "/targets",
                        "MERGEQ_FAILED_TARGETS_FILE", outputDirectory + "/failed-targets",
                        "MERGEQ_ERROR_LOCATIONS_FILE", outputDirectory + "/error-locations",
                        "npm_config_cache", outputDirectory + "/npm",
                        "npm_config_offline", "true",
                        "npm_config_update_notifier", "false"));
        return builder.start().waitFor();
    }

    private static String formatDependency(String artifactId) {
        return "<dependencies><dependency><groupId>example</groupId><artifactId>" + artifactId
                + "</artifactId><version>1</version><type>pom</type></dependency></dependencies>";
    }

    private void writePom(String module, String artifactId, String content) throws IOException {
        writeFile(
                module + "/pom.xml",
                "<project xmlns='http://maven.apache.org/POM/4.0.0'><modelVersion>4.0.0</modelVersion><groupId>example</groupId>"
                        + "<artifactId>" + artifactId + "</artifactId><version>1</version><packaging>pom</packaging>"
                        + content + "</project>");
    }

    private void writePackage(String workspace, String fields) throws IOException {
        writeFile(workspace + "/package.json", ("{'version':'1.0.0'," + fields + "}").replace('\'', '"'));
    }

    private void writeFile(String path, String content) throws IOException {
        Path file = directory.resolve(path).normalize();
        Files.createDirectories(file.getParent());
        Files.writeString(file, content);
    }
}
