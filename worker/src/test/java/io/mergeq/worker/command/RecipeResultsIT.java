package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.core.model.FailedTest;
import io.mergeq.testreports.ReportDirectory;
import io.mergeq.testreports.ReportLimits;
import io.mergeq.testreports.ReportSummaries;
import io.mergeq.testreports.TargetReport;
import io.mergeq.testreports.TestOutcome;
import io.mergeq.testreports.TestResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the recipes with the real tools, and reads their reports as a worker does. A test is skipped if its tool is not on the path. */
class RecipeResultsIT {
    private static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();
    private static final String LIB_DEPENDENCY = "<dependencies><dependency><groupId>example</groupId>"
            + "<artifactId>lib</artifactId><version>1</version></dependency></dependencies>";

    private static final String SKIPPING_BUILD = "maven.py build --skip-dependency-tests";
    private static final String FLAKY_JEST_TEST = """
            test('cart is (flaky)', () => { const error = new Error('slow'); error.response = {error}; throw error; });
            """;

    @TempDir
    Path project;

    @TempDir
    Path output;

    private Path reportDirectory;
    private List<String> quarantinedTests = List.of();
    private List<String> quarantinedTargets = List.of();

    @BeforeEach
    void requirePython() throws Exception {
        reportDirectory = output;
        assumeTrue(runShell("command -v python3") == 0, "python3 is not on PATH");
    }

    @Test
    void recipesNameTestsAsTheWorkerDoes() throws Exception {
        assertThat(runShell("cp -r '" + CHECKOUT + "/test-reports/src/test/resources/reports' ."))
                .isZero();
        writeFile("reports/unusual.xml", """
                <testsuites><testsuite name=' outer '><testsuite name='inner'><error/>
                <testcase name='tab&#9;escape&#27;raw\u0001 nbsp\u00a0\u2003'><failure/></testcase>
                <testcase classname='same' name='same' status='fail'/>
                <testcase classname='%s' name='%s'><failure/></testcase>
                <testcase classname='a' name='%2$s'><failure/></testcase>
                </testsuite></testsuite></testsuites>
                """.formatted("c".repeat(600), "x" + "\ud83d\ude00".repeat(300)));
        List<String> expectedNames = ReportSummaries.listFailedTests(readReports(project.resolve("reports"))).stream()
                .map(FailedTest::name)
                .toList();

        assertThat(
                        runShell(
                                "PYTHONUTF8=1 PYTHONPATH='" + CHECKOUT
                                        + "/recipes' python3 -c 'import junit_reports, pathlib\n"
                                        + "for path in pathlib.Path().rglob(\"*.xml\"): print(*junit_reports.list_failed_tests(path), sep=\"\\n\")'"))
                .isZero();

        assertThat(readOutput().lines().filter(line -> !line.isEmpty()))
                .hasSize(20)
                .containsExactlyInAnyOrderElementsOf(expectedNames);
    }

    @Test
    void mavenExcusesOnlyQuarantinedFailures() throws Exception {
        List<String> modules = List.of("lib", "app", "defect", "crash", "invalid", "integration");
        writeMavenRoot(modules);
        writeMavenModule("lib", "CartTest", "");
        writeMavenModule("defect", "CartTest", "@Test void real() { throw new Error(); }");
        writeMavenModule("crash", "CartIT", "");
        writeFile(
                "crash/src/test/java/LastIT.java",
                "class LastIT { @org.junit.jupiter.api.Test void a() { Runtime.getRuntime().halt(0); } }");
        writeMavenModule("invalid", "CartTest", "not Java");
        writeMavenModule("integration", "CartIT", "");
        writeFile("app/pom.xml", formatPom("app", LIB_DEPENDENCY));

        assertThat(runRecipe("maven.py build", 1, "app", "lib"))
                .containsExactly("FAILED lib [CartTest#flaky]", "PASSED app []");
        assertThat(runRecipe(SKIPPING_BUILD, 0, "app")).containsExactly("PASSED app []");
        assertThat(readOutput()).doesNotContain("Running CartTest");

        quarantinedTests = List.of("CartTest#flaky", "CartIT#flaky");
        quarantinedTargets = modules.stream()
                .flatMap(module -> quarantinedTests.stream().map(test -> module + "\t" + test))
                .toList();
        assertThat(runRecipe("maven.py build", 0, "lib", "integration"))
                .containsExactly("PASSED integration [CartIT#flaky]", "PASSED lib [CartTest#flaky]");
        assertThat(runRecipe(SKIPPING_BUILD, 1, "defect", "crash", "invalid", "app"))
                // A crash may lose the report of an earlier class.
                .map(line -> line.replace("crash [CartIT#flaky]", "crash []"))
                .containsExactly(
                        "FAILED defect [CartTest#flaky, CartTest#real]",
                        "FAILED crash []",
                        "FAILED invalid []",
                        "PASSED app []");
    }

    /** Surefire passes the session's properties, which the build cache extension reads, to the tests. */
    @Test
    void mavenCachesNothingAfterFailedOrSkippedTests() throws Exception {
        writeMavenRoot(List.of("lib", "app"));
        writeMavenModule("lib", "CartTest", "");
        writeFile("app/pom.xml", formatPom("app", LIB_DEPENDENCY));
        writeMavenTest("app", "AppTest", "", "assert Boolean.getBoolean(\"maven.build.cache.skipSave\");");

        assertThat(runRecipe("maven.py build", 1, "app", "lib")).contains("PASSED app []");
        assertThat(runRecipe(SKIPPING_BUILD, 0, "app")).containsExactly("PASSED app []");
    }

    /** Both modules have the same group id and artifact id, and tests of the same name. */
    @Test
    void mavenDistinguishesModulesWithEqualNames() throws Exception {
        writeMavenRoot(List.of("first", "second"));
        for (String module : List.of("first", "second")) {
            writeMavenModule(module, "CartTest", "");
            writeFile(module + "/pom.xml", formatPom("api", "<version>" + module + "</version>"));
        }
        quarantinedTests = List.of("CartTest#flaky");
        assertThat(runRecipe(SKIPPING_BUILD, 1, "first")).containsExactly("FAILED first [CartTest#flaky]");
        assertThat(readOutput()).contains("first, second each have that class");

        quarantinedTargets = List.of("first\tCartTest#flaky");
        assertThat(runRecipe("maven.py build", 1, "*"))
                .containsExactly("FAILED second [CartTest#flaky]", "PASSED . []", "PASSED first [CartTest#flaky]");
    }

    @Test
    void mavenReportsNoTestsWithABuildCacheThatAlwaysSaves() throws Exception {
        writeMavenRoot(List.of());
        writeProgram("mvn", "echo \"mvn $*\"");
        writeFile(
                ".mvn/extensions.xml",
                "<extensions><extension><version>1.1.0</version><artifactId>maven-build-cache-extension</artifactId></extension></extensions>");

        assertThat(runRecipe("maven.py build", 0, "*")).isEmpty();
        assertThat(readOutput()).contains("use 1.2.0 or later");
    }

    @Test
    void mavenDoesNotExcuseAFailureWhoseReportWasOverwritten() throws Exception {
        writeMavenRoot(List.of("lib"));
        writeMavenModule("lib", "CartTest", "");
        writeFile("lib/pom.xml", formatPom("lib", """
                <build><plugins><plugin><artifactId>maven-surefire-plugin</artifactId><configuration><runOrder>alphabetical</runOrder>
                <statelessTestsetReporter implementation="org.apache.maven.plugin.surefire.extensions.junit5.JUnit5Xml30StatelessReporter">
                <usePhrasedFileName>true</usePhrasedFileName></statelessTestsetReporter></configuration></plugin></plugins></build>
                """));
        writeMavenTest("lib", "GrossTest", "@DisplayName(\"Prices\")", "assert false;");
        writeMavenTest("lib", "NetTest", "@DisplayName(\"Prices\")", "");
        quarantinedTests = List.of("CartTest#flaky");

        assertThat(runRecipe("maven.py build", 1, "lib")).containsExactly("FAILED lib [CartTest#flaky]");
    }

    /** No POM names the output that the module {@code packaged} needs. */
    @ParameterizedTest
    @CsvSource({"named, --skip-dependency-tests", "packaged, ''"})
    void mavenRunsTheTestsOfADependencyWhoseOutputIsNeeded(String target, String option) throws Exception {
        writeMavenRoot(List.of("lib", target));
        writeFile("lib/pom.xml", formatPom("lib", ""));
        writeFile("lib/src/main/resources/readme.txt", "");
        writeMavenTest("lib", "ApiTest", "", "new java.io.File(\"target/classes/openapi.json\").createNewFile();");
        String properties = target.equals("named") ? "<properties><api>../lib/target/classes</api></properties>" : "";
        writeFile(target + "/pom.xml", formatPom(target, properties + LIB_DEPENDENCY));
        writeMavenTest(target, "AppTest", "", "assert getClass().getResource(\"/openapi.json\") != null;");

        assertThat(runRecipe("maven.py build " + option, 0, target)).containsExactly("PASSED " + target + " []");
    }

    @Test
    void mavenIgnoresAnErrorLineOfAPassedBuild() throws Exception {
        writeMavenRoot(List.of());
        writeProgram("mvn", "echo '[ERROR] Failed to execute goal a:b:c on project root: printed by a test'");

        assertThat(runRecipe("maven.py build", 0, "*")).isEmpty();
    }

    @Test
    void bazelExcusesOnlyQuarantinedFailures() throws Exception {
        createBazelWorkspace();
        writeFile("rules.bzl", """
                def write_test(context):
                    context.actions.write(context.outputs.executable, context.attr.script, is_executable = True)
                script_test = rule(write_test, test = True, attrs = {"script": attr.string()})
                def format_skippable(rest):
                    return 'if [ "$MERGEQ_SKIPPED_TESTS" != Cart#flaky ]; then %s; fi; %s' % (format_failures('flaky'), rest)
                def format_failures(*names):
                    cases = "".join(["<testcase classname='Cart' name='%s'><failure/></testcase>" % name for name in names])
                    return 'echo "<testsuite>%s</testsuite>" >$XML_OUTPUT_FILE; exit 1' % cases
                """);
        writeFile("BUILD", """
                load('rules.bzl', 'format_failures', 'format_skippable', 'script_test')
                script_test(name = 'passing', script = 'true')
                script_test(name = 'flaky', script = format_skippable('true'))
                script_test(name = 'namesake', script = format_skippable('true'))
                script_test(name = 'defect', script = format_failures('flaky', 'real'))
                script_test(name = 'crash', shard_count = 2,
                    script = 'touch $TEST_SHARD_STATUS_FILE; [ $TEST_SHARD_INDEX = 0 ] || kill -SEGV $$; ' + format_failures('flaky'))
                script_test(name = 'late_crash', script = format_skippable('exit 1').replace('exit 1', 'kill -SEGV $$'))
                script_test(name = 'stopped', script = format_skippable(format_failures('real')))
                script_test(name = 'panic', script = format_skippable('exit 2'))
                script_test(name = 'retried', flaky = True, local = True,
                    script = 'mkdir MARKER || exit 0; ' + format_failures('first'))
                script_test(name = 'unreported', script = 'echo "panic: runtime error"; exit 2')
                filegroup(name = 'library')
                filegroup(name = 'invalid', srcs = ['missing.c'])
                """.replace("MARKER", output + "/has-failed"));
        try {
            assertThat(runRecipe("bazel/build.sh", 3, "//:flaky", "//:library", "//:passing", "//:retried"))
                    .containsExactly(
                            "FAILED //:flaky [Cart#flaky]",
                            "PASSED //:library []",
                            "PASSED //:passing []",
                            "PASSED //:retried [Cart#first]");

            quarantinedTests = List.of("Cart#flaky");
            assertThat(runRecipe("bazel/build.sh", 0, "//:flaky")).containsExactly("PASSED //:flaky [Cart#flaky]");
            assertThat(runRecipe("bazel/build.sh", 3, "//:flaky", "//:defect", "//:crash"))
                    .map(line -> line.replace("./", ""))
                    .containsExactlyInAnyOrder(
                            "PASSED //:flaky [Cart#flaky]",
                            "FAILED //:defect [Cart#flaky, Cart#real]",
                            "FAILED //:crash [Cart#flaky, crash_shard_2/2]");
            assertThat(runRecipe("bazel/build.sh", 1, "//:flaky", "//:invalid"))
                    .containsExactly("FAILED //:invalid []", "PASSED //:flaky [Cart#flaky]");

            assertThat(runRecipe("bazel/build.sh", 3, "//:late_crash"))
                    .containsExactly("FAILED //:late_crash [Cart#flaky]");

            quarantinedTargets = List.of("//:flaky\tCart#flaky");
            assertThat(runRecipe("bazel/build.sh", 3, "//:flaky", "//:namesake"))
                    .containsExactly("FAILED //:namesake [Cart#flaky]", "PASSED //:flaky [Cart#flaky]");

            quarantinedTargets = List.of();
            quarantinedTests = List.of("Cart#flaky", "unreported", "./unreported");
            assertThat(runRecipe("bazel/build.sh", 3, "//:stopped", "//:panic", "//:unreported"))
                    .map(line -> line.replace("./", ""))
                    .containsExactlyInAnyOrder(
                            "FAILED //:stopped [Cart#flaky]",
                            "FAILED //:panic [Cart#flaky]",
                            "PASSED //:unreported [unreported]");
        } finally {
            runShell("bazel shutdown");
        }
    }

    /** The name of each other test starts with that of the quarantined one, and pytest stops before it. */
    @Test
    void bazelRunsEveryOtherTestOfPytest() throws Exception {
        assumeTrue(runShell("python3 -c 'import pytest, sys; print(sys.executable)'") == 0, "pytest is not installed");
        String command =
                "exec " + readOutput().strip() + " -B -m pytest -x -p no:cacheprovider --junitxml=$XML_OUTPUT_FILE";
        createBazelWorkspace();
        writeFile("rules.bzl", """
                def write_test(context):
                    context.actions.write(context.outputs.executable, '%s ' + context.file.src.short_path, is_executable = True)
                    return [DefaultInfo(runfiles = context.runfiles([context.file.src]))]
                pytest_test = rule(write_test, test = True, attrs = {'src': attr.label(allow_single_file = True)})
                """.formatted(command));
        writeFile("BUILD", """
                load('rules.bzl', 'pytest_test')
                [pytest_test(name = name, src = name + '.py', local = True) for name in ('valid', 'defect', 'single')]
                """);
        String flakyTest = "def test_total(): assert False\n";
        writeFile("single.py", flakyTest);
        writeFile("valid.py", flakyTest + "def test_total_with_tax(): pass\n");
        writeFile("defect.py", flakyTest + "def test_total_with_tax(): assert False\ndef test_empty(): pass\n");
        quarantinedTests = List.of("valid#test_total", "defect#test_total", "single#test_total");
        try {
            assertThat(runRecipe("bazel/build.sh", 3, "*"))
                    .map(line -> line.replaceFirst(" \\[.*", ""))
                    .containsExactlyInAnyOrder("PASSED //:valid", "FAILED //:defect", "PASSED //:single");
        } finally {
            runShell("bazel shutdown");
        }
    }

    @Test
    void npmExcusesOnlyQuarantinedFailuresOfJest() throws Exception {
        Map<String, String> workspaces = Map.of(
                "flaky", "'scripts':{'test':'true && jest'}",
                "teardown", "'scripts':{'test':'jest'}",
                "post", "'scripts':{'test':'jest','posttest':'false'}",
                "chain", "'scripts':{'test':'jest && true'}",
                "invalid", "'scripts':{'build':'false'}",
                "user", "'dependencies':{'invalid':'*'}");
        writeJestWorkspaces(workspaces);
        writeFile("teardown/a.test.js", FLAKY_JEST_TEST + "afterAll(() => { throw new Error(); });");

        assertThat(runRecipe("npm.py build", 1, "flaky"))
                .containsExactly("FAILED flaky [flaky/a.test.js#cart is (flaky)]");
        assertThat(reportDirectory.resolve(ReportDirectory.COMPLETE_MARKER)).doesNotExist();

        quarantineJestTests(workspaces);
        assertThat(runRecipe("npm.py build", 0, "flaky"))
                .containsExactly("PASSED flaky [flaky/a.test.js#cart is (flaky)]");
        assertThat(runRecipe("npm.py build", 1, "*"))
                .containsExactlyInAnyOrder(
                        "FAILED invalid []",
                        "FAILED chain []",
                        "PASSED flaky [flaky/a.test.js#cart is (flaky)]",
                        "FAILED post [post/a.test.js#cart is (flaky)]",
                        "FAILED teardown [teardown/a.test.js, teardown/a.test.js#cart is (flaky)]");
    }

    @Test
    void npmExcusesNoFailureOfJestThatNoTestCaused() throws Exception {
        Map<String, String> workspaces = Stream.of(
                        "obsolete", "exit-code", "crash", "namesake", "processor", "strict-reporter", "other-reporter")
                .collect(Collectors.toMap(name -> name, name -> "'scripts':{'test':'jest --runInBand'}"));
        writeJestWorkspaces(workspaces);
        String lateCrash = "() => { require('fs').stat('.', () => require('child_process')"
                + ".execFile('sleep', ['0.5'], () => { throw new Error('late'); })); }";
        writeFile("obsolete/__snapshots__/deleted.test.js.snap", "");
        writeFile("crash/b.test.js", "test('saves', " + lateCrash + ");");
        writeFile("namesake/b.test.js", "test('Cart is (flaky)', " + lateCrash + ");");
        writeJestPlugin("exit-code", "globalTeardown: './plugin.js'", "() => { process.exitCode = 1; }");
        writeJestPlugin(
                "processor", "testResultsProcessor: './plugin.js'", "results => ({...results, success: false})");
        writeJestPlugin("strict-reporter", "reporters: ['./plugin.js']", "class { getLastError = () => new Error(); }");
        writeJestPlugin("other-reporter", "reporters: ['./plugin.js']", "class { onRunComplete() {} }");
        writeFile("other-reporter/b.test.js", "test('cart is (flaky)', () => {});");
        quarantineJestTests(workspaces);

        assertThat(runRecipe("npm.py build", 1, "*"))
                .map(line -> line.replaceFirst(" \\[.*", ""))
                .containsExactlyInAnyOrder(
                        "FAILED obsolete",
                        "FAILED exit-code",
                        "FAILED crash",
                        "FAILED namesake",
                        "FAILED processor",
                        "FAILED strict-reporter",
                        "PASSED other-reporter");
    }

    @Test
    void npmTakesTheCoverageFromARunWithTheQuarantinedTest() throws Exception {
        Map<String, String> workspaces =
                Map.of("covered", "'scripts':{'test':'jest'}", "uncovered", "'scripts':{'test':'jest'}");
        writeJestWorkspaces(workspaces);
        for (String name : workspaces.keySet()) {
            writeFile(name + "/jest.config.js", """
                    module.exports = {
                      collectCoverage: true, collectCoverageFrom: ['cart.js', 'unused.js'], coverageThreshold: {global: {functions: 100}}};
                    """);
            writeFile(name + "/cart.js", "exports.fail = () => { throw new Error(); };");
            writeFile(name + "/a.test.js", "test('cart is (flaky)', () => require('./cart').fail());");
        }
        writeFile("uncovered/unused.js", "exports.add = () => 1;");
        quarantineJestTests(workspaces);

        assertThat(runRecipe("npm.py build", 1, "*"))
                .map(line -> line.replaceFirst(" \\[.*", ""))
                .containsExactly("PASSED covered", "FAILED uncovered");
    }

    @Test
    void npmFindsTheConfigurationAfterATestHasChangedTheDirectory() throws Exception {
        String fields = "'scripts':{'test':'cd tests && jest --runInBand'}";
        writeJestWorkspaces(Map.of("plain", fields, "strict", fields));
        writeFile("plain/tests/jest.config.js", "module.exports = {};");
        writeJestPlugin(
                "strict/tests", "testResultsProcessor: './plugin.js'", "results => ({...results, success: false})");
        for (String name : List.of("plain", "strict")) {
            writeFile(name + "/tests/a.test.js", "test('leaves', () => { process.chdir('/'); });");
        }

        assertThat(runRecipe("npm.py build", 1, "*")).containsExactly("PASSED plain []", "FAILED strict []");
    }

    @Test
    void npmKeepsTheStatusOfJestIfItsResultsAreUnreadable() throws Exception {
        String damage = "echo [{}] >$MERGEQ_JEST_RESULTS_FILE";
        writeJestWorkspaces(Map.of("cart", "'scripts':{'test':'jest','posttest':'" + damage + "'}"));
        writeFile("cart/a.test.js", "test('adds', () => {});");

        assertThat(runRecipe("npm.py build", 0, "cart")).containsExactly("PASSED cart []");
        assertThat(readOutput()).contains("Cannot read Jest's results for cart");
    }

    /** A rebuild after a flake skips the target of the root, and so may a check of the mainline. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "'build':'touch generated'",
                "'pretest':'touch generated','test':'npm test --workspaces'",
            })
    void npmRunsTheRootScriptThatAWorkspaceNeeds(String rootScripts) throws Exception {
        assumeTrue(runShell("command -v npm") == 0, "npm is not on PATH");
        writeFile("package.json", ("{'workspaces':['app'],'scripts':{" + rootScripts + "}}").replace('\'', '"'));
        writeFile(
                "app/package.json",
                "{'version':'1.0.0','name':'app','scripts':{'test':'test -f ../generated'}}".replace('\'', '"'));
        assertThat(runShell("npm install --package-lock-only")).isZero();

        assertThat(runRecipe("npm.py build", 0, "app")).contains("PASSED app []");
    }

    private void createBazelWorkspace() throws Exception {
        assumeTrue(runShell("command -v bazel") == 0, "bazel is not on PATH");
        String bazel = readOutput().strip();
        writeFile("WORKSPACE", "");
        // By default Bazel's sandbox has an empty /tmp, which hides an installation of Bazel below that directory.
        writeFile(".bazelrc", """
                common --noenable_bzlmod --experimental_repository_disable_download
                test --notest_keep_going --noincompatible_sandbox_hermetic_tmp
                """);
        // The tools of conda-forge's Bazel run only in their default installation.
        assertThat(runShell("bazel --batch --output_base='" + output + "/base' info install_base 2>/dev/null"))
                .isZero();
        writeProgram(
                "bazel",
                "exec '%s' --install_base='%s' --output_base='%s/base' --max_idle_secs=120 \"$@\""
                        .formatted(bazel, readOutput().strip(), output));
    }

    private void writeJestPlugin(String workspace, String setting, String plugin) throws IOException {
        writeFile(workspace + "/jest.config.js", "module.exports = {" + setting + "};");
        writeFile(workspace + "/plugin.js", "module.exports = " + plugin + ";");
    }

    /** Each workspace gets {@link #FLAKY_JEST_TEST}, whose error has a circular reference. */
    private void writeJestWorkspaces(Map<String, String> fieldsByWorkspace) throws Exception {
        assumeTrue(runShell("command -v npm") == 0, "npm is not on PATH");
        String modules = System.getenv("JEST_NODE_MODULES");
        String program =
                modules == null ? CHECKOUT + "/worker/src/test/resources/jest.cjs" : modules + "/jest/bin/jest.js";
        writeProgram("jest", "exec node '" + program + "' \"$@\"");
        writeFile("package.json", "{\"workspaces\":[\"*\"]}");
        for (Map.Entry<String, String> entry : fieldsByWorkspace.entrySet()) {
            writeFile(entry.getKey() + "/a.test.js", FLAKY_JEST_TEST);
            writeFile(
                    entry.getKey() + "/package.json",
                    ("{'version':'1.0.0','name':'" + entry.getKey() + "'," + entry.getValue() + "}")
                            .replace('\'', '"'));
        }
        assertThat(runShell("npm install --package-lock-only")).isZero();
    }

    private void quarantineJestTests(Map<String, String> fieldsByWorkspace) {
        quarantinedTests = fieldsByWorkspace.keySet().stream()
                .map(name -> name + "/a.test.js#cart is (flaky)")
                .toList();
    }

    private void writeMavenTest(String module, String testClass, String annotation, String body) throws IOException {
        writeFile(
                module + "/src/test/java/" + testClass + ".java",
                "import org.junit.jupiter.api.*; %s class %s { @Test void run() throws Exception { %s } }"
                        .formatted(annotation, testClass, body));
    }

    private void writeMavenRoot(List<String> modules) throws IOException {
        String ownPom = Files.readString(CHECKOUT.resolve("pom.xml"));
        String plugins = Pattern.compile(
                        "<artifactId>maven-(resources|compiler|surefire|failsafe|jar)-plugin</artifactId>\\s*<version>.*</version>")
                .matcher(ownPom)
                .results()
                .map(match -> "<plugin>" + match.group() + "</plugin>")
                .collect(Collectors.joining());
        writeFile("pom.xml", """
                <project><modelVersion>4.0.0</modelVersion><groupId>example</groupId><artifactId>root</artifactId><version>1</version>
                <packaging>pom</packaging><modules>%s</modules>
                <properties><argLine>-XX:TieredStopAtLevel=1</argLine><failsafe.runOrder>alphabetical</failsafe.runOrder>
                <surefire.skipAfterFailureCount>1</surefire.skipAfterFailureCount></properties>
                <dependencies><dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId>
                <version>%s</version><scope>test</scope></dependency></dependencies>
                <build><pluginManagement><plugins>%s</plugins></pluginManagement><plugins><plugin><artifactId>maven-failsafe-plugin</artifactId>
                <executions><execution><goals><goal>integration-test</goal><goal>verify</goal></goals></execution></executions>
                </plugin></plugins></build></project>
                """.formatted(
                modules.stream().map(name -> "<module>" + name + "</module>").collect(Collectors.joining()),
                Test.class.getPackage().getImplementationVersion(),
                plugins));
        writeProgram("mvn", "MAVEN_OPTS=-XX:TieredStopAtLevel=1 exec '" + CHECKOUT + "/mvnw' \"$@\"");
    }

    private void writeMavenModule(String name, String testClass, String members) throws IOException {
        writeFile(name + "/pom.xml", formatPom(name, ""));
        writeFile(
                name + "/src/test/java/" + testClass + ".java",
                "import org.junit.jupiter.api.Test; class " + testClass
                        + " { @Test void flaky() { throw new AssertionError(); } " + members + " }");
    }

    private static String formatPom(String name, String content) {
        return "<project><modelVersion>4.0.0</modelVersion><parent><groupId>example</groupId><artifactId>root</artifactId>"
                + "<version>1</version></parent><artifactId>" + name + "</artifactId>" + content + "</project>";
    }

    /** Returns each target's outcome, name and failed tests. */
    private Stream<String> runRecipe(String command, int expectedStatus, String... targets) throws Exception {
        reportDirectory = Files.createTempDirectory(output, "reports");
        Files.write(output.resolve("targets"), List.of(targets));
        Files.write(output.resolve("quarantined"), quarantinedTests);
        Files.write(output.resolve("quarantined-targets"), quarantinedTargets);
        int status = runShell("'" + CHECKOUT + "'/recipes/" + command);
        assertThat(status).as(readOutput()).isEqualTo(expectedStatus);
        return readReports(reportDirectory).stream()
                .map(report -> report.outcome() + " " + report.target() + " "
                        + report.tests().stream()
                                .filter(test -> test.outcome() == TestOutcome.FAILED)
                                .map(TestResult::name)
                                .sorted()
                                .toList());
    }

    private static List<TargetReport> readReports(Path directory) throws IOException {
        return ReportDirectory.readTargets(directory, ReportLimits.DEFAULT, UnaryOperator.identity());
    }

    private int runShell(String command) throws Exception {
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", command)
                .directory(project.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.resolve("log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "PATH", output + "/bin:" + System.getenv("PATH"),
                        "MERGEQ_TARGETS_FILE", output + "/targets",
                        "MERGEQ_QUARANTINED_TESTS_FILE", output + "/quarantined",
                        "MERGEQ_QUARANTINED_TARGETS_FILE", output + "/quarantined-targets",
                        "MERGEQ_TEST_REPORTS_DIRECTORY", reportDirectory.toString(),
                        "npm_config_cache", output + "/npm",
                        "npm_config_offline", "true",
                        "npm_config_update_notifier", "false"));
        return builder.start().waitFor();
    }

    private String readOutput() throws IOException {
        return Files.readString(output.resolve("log"));
    }

    private void writeProgram(String name, String script) throws IOException {
        Path file = Files.createDirectories(output.resolve("bin")).resolve(name);
        Files.writeString(file, "#!/bin/sh\n" + script + "\n");
        assertThat(file.toFile().setExecutable(true)).isTrue();
    }

    private void writeFile(String path, String content) throws IOException {
        Files.createDirectories(project.resolve(path).getParent());
        Files.writeString(project.resolve(path), content);
    }
}
