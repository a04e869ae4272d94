package io.mergeq.testpool;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Maven runs this after it has built all modules. Arguments: the checkout, the local repository and the JVM options. */
public final class TestPoolMain {
    private static final Duration CLASS_TIMEOUT = Duration.ofMinutes(20);
    private static final String DURATION_FILE = "durations.properties";

    private TestPoolMain() {}

    public static void main(String[] arguments) throws Exception {
        Path checkout = Path.of(arguments[0]).normalize();
        TestModule poolModule = new TestModule(checkout.resolve("test-pool"));
        List<TestModule> modules = TestModule.listModules(checkout);
        checkBuildOrder(modules, poolModule);
        Path reportDirectory =
                Files.createDirectories(poolModule.getOutputDirectory().resolve("reports"));
        MoreFiles.deleteDirectoryContents(reportDirectory);
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroy)));

        // These repeat the system properties that the POMs give to Surefire and Failsafe.
        List<String> jvmOptions =
                new ArrayList<>(List.of("-DlocalRepository=" + arguments[1], "-Djqwik.reporting.onlyfailures=true"));
        jvmOptions.addAll(Splitter.on(' ').omitEmptyStrings().splitToList(arguments[2]));
        List<String> integrationOptions = List.of(
                "-Dmergeq.launcher=" + checkout.resolve("cli/target/mergeq/bin/mergeq"),
                "-Dmergeq.checkout=" + checkout,
                "-Djunit.jupiter.tempdir.cleanup.mode.default=on_success");

        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        TestPool pool = new TestPool(
                new ClassRunner(reportDirectory, jvmOptions, integrationOptions, CLASS_TIMEOUT),
                TestPool.computeSlotCount(system.getAvailableProcessors(), system.getTotalMemorySize()),
                System.out);
        boolean hasPassed = pool.runModules(
                modules,
                poolModule.directory().resolve(DURATION_FILE),
                poolModule.getOutputDirectory().resolve(DURATION_FILE));
        System.exit(hasPassed ? 0 : 1);
    }

    /** A parallel build could otherwise start the pool while it still compiles a module. */
    private static void checkBuildOrder(List<TestModule> modules, TestModule poolModule) throws IOException {
        String classpath = poolModule.readClasspath();
        for (TestModule module : modules) {
            if (!classpath.contains(module.getOutputDirectory() + File.separator)) {
                throw new IOException(
                        "add the module " + module.getName() + " to the dependencies in test-pool/pom.xml");
            }
        }
    }
}
