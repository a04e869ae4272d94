package io.mergeq.cli.testing;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.util.Optional;
import java.util.stream.Stream;

/** Locates the optional programs that some tests need. */
public final class InstalledPrograms {
    private InstalledPrograms() {}

    /** Returns the executable {@code name} on {@code PATH}. Without one, the test is skipped, or fails in CI. */
    public static File requireProgram(String name) {
        Optional<File> program = Stream.of(
                        System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
        String message = name + " is not on PATH";
        assumeTrue(program.isPresent() || "true".equals(System.getenv("CI")), message);
        return program.orElseThrow(() -> new AssertionError(message));
    }
}
