package io.mergeq.testpool;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TestPoolTest {
    private static final String PASSING_TEST = "@Test void passes() {}";

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();

    private int slotCount = 1;

    @TempDir
    Path checkout;

    @Test
    void runsEachClassInItsModuleWithUnknownAndLongClassesFirst() throws Exception {
        compileClass("first", "ShortTest", "@Test void passes() { assert new java.io.File(\"pom.xml\").exists(); }");
        compileClass("first", "LongIT", PASSING_TEST + "@Test @Disabled void isDisabled() {}");
        compileClass("second", "NewTest", "@net.jqwik.api.Example void passes() {}");
        compileClass("second", "Helper", "@Test void fails() { assert false; }");

        assertThat(runPool("sample.ShortTest=9\nsample.LongIT=10\nsample.DeletedTest=5", Duration.ofMinutes(4)))
                .isTrue();

        assertThat(output.toString(UTF_8))
                .containsSubsequence("sample.NewTest", "sample.LongIT", "sample.ShortTest")
                .endsWith("\n3 passed, 0 failed, 1 skipped\n");
        assertThat(checkout.resolve("new.properties"))
                .content()
                .matches("sample.LongIT=\\d+ \\d+\nsample.NewTest=\\d+ \\d+\nsample.ShortTest=\\d+ \\d+\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            @Test void fails() { assert false : "wrong total"; }                | sample.ATest.fails(ATest.java:1)
            @AfterAll static void stop() { throw new Error("cannot stop"); }    | FAILED sample.ATest#passes(): cannot stop
            @Test void exits() { System.exit(0); }                              | status 0 before its tests ended
            @Test void crashes() { Runtime.getRuntime().halt(134); }            | status 134 before its tests ended
            """)
    void reportsAFailureAndRunsTheOtherClasses(String member, String expectedText) throws Exception {
        compileClass("first", "ATest", PASSING_TEST + member);
        compileClass("first", "BTest", PASSING_TEST);

        assertThat(runPool("", Duration.ofMinutes(4))).isFalse();

        assertThat(output.toString(UTF_8))
                .contains(expectedText)
                .containsPattern("ok .* sample.BTest")
                .endsWith(" passed, 1 failed, 0 skipped\n");
    }

    @Test
    void concurrentIntegrationTestsGetDisjointPorts() throws Exception {
        String template = """
                @Test void findsPorts() {
                    for (int index = 0; index < 20; index++) {
                        int port = io.mergeq.config.LoopbackPorts.findFreeRange(1);
                        assert port >= %d && port < %d : port;
                    }
                }""";
        compileClass("first", "FirstIT", template.formatted(20_000, 26_000));
        compileClass("first", "SecondIT", template.formatted(26_000, 32_000));
        slotCount = 4;

        assertThat(runPool("", Duration.ofMinutes(4)))
                .as(() -> output.toString(UTF_8))
                .isTrue();
    }

    @Test
    void stopsAClassAtTheTimeout() throws Exception {
        compileClass("first", "ATest", "@Test void hangs() throws Exception { Thread.currentThread().join(); }");

        assertThat(runPool("", Duration.ofSeconds(1))).isFalse();

        assertThat(output.toString(UTF_8)).contains("FAILED sample.ATest: exceeded the timeout of 1 s");
    }

    @Test
    void failsIfAModuleRunsNoTest() throws Exception {
        compileClass("first", "ATest", PASSING_TEST);
        compileClass("second", "EmptyTest", "");

        assertThat(runPool("", Duration.ofMinutes(4))).isFalse();

        assertThat(output.toString(UTF_8))
                .contains("the module second ran no test")
                .doesNotContain("the module first");
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "2, 24, 1", "32, 128, 24", "32, 16, 8"})
    void sizesThePoolByCoresAndMemory(int coreCount, long memoryGib, int expectedSlotCount) {
        assertThat(TestPool.computeSlotCount(coreCount, memoryGib << 30)).isEqualTo(expectedSlotCount);
    }

    @ParameterizedTest
    @CsvSource({
        "ATest, 100 20, 1",
        "ATest, 100 120, 1",
        "ATest, 100 380, 4",
        "AnIT, 100 20, 2",
        "AnIT, 100 410, 5",
        "AnIT, 100, 3"
    })
    void chargesAClassTheCoresThatItUsed(String name, String entry, int expectedSlotCount) throws IOException {
        ClassDurations durations =
                new ClassDurations(Files.writeString(checkout.resolve("old.properties"), name + "=" + entry));

        assertThat(durations.getSlotCount(new TestClass(new TestModule(checkout), name)))
                .isEqualTo(expectedSlotCount);
    }

    @Test
    @Timeout(240)
    void measuresAProcessThatOutlivesItsParent() throws Exception {
        Process parent = new ProcessBuilder("bash", "-c", "while :; do :; done & echo $!; read -r").start();
        ProcessHandle child = ProcessHandle.of(
                        Long.parseLong(parent.inputReader(UTF_8).readLine()))
                .orElseThrow();
        try {
            CpuMeter meter = new CpuMeter(parent.toHandle());
            meter.recordSample();
            parent.getOutputStream().close();
            parent.waitFor();
            Duration expectedTime = meter.getCpuTime().plusMillis(200);
            while (child.info().totalCpuDuration().orElseThrow().compareTo(expectedTime) < 0) {
                Thread.sleep(20);
            }

            meter.recordSample();

            assertThat(meter.getCpuTime()).isGreaterThanOrEqualTo(expectedTime);
        } finally {
            child.destroyForcibly();
        }
    }

    private boolean runPool(String durations, Duration timeout) throws Exception {
        List<String> jvmOptions = List.of("-XX:TieredStopAtLevel=1");
        ClassRunner runner = new ClassRunner(checkout.resolve("reports"), jvmOptions, List.of(), timeout);
        return new TestPool(runner, slotCount, new PrintStream(output, true, UTF_8))
                .runModules(
                        TestModule.listModules(checkout),
                        Files.writeString(checkout.resolve("old.properties"), durations),
                        checkout.resolve("new.properties"));
    }

    private void compileClass(String module, String name, String members) throws IOException {
        Path directory = checkout.resolve(module);
        Path classDirectory = Files.createDirectories(directory.resolve("target/test-classes"));
        String classpath = System.getProperty("java.class.path");
        Files.writeString(directory.resolve("pom.xml"), "");
        Files.writeString(directory.resolve("target/test-classpath"), classpath);
        Path source = Files.writeString(
                directory.resolve(name + ".java"),
                "package sample; import org.junit.jupiter.api.*; class " + name + " {" + members + "}");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-cp",
                                classpath,
                                "-d",
                                classDirectory.toString(),
                                source.toString()))
                .isZero();
    }
}
