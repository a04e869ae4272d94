package io.mergeq.git.testing;

import java.io.File;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIf;

/** Skips a test class that runs commands in the default sandbox unless {@code bwrap} is on the path. CI never skips it. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@EnabledIf(value = "io.mergeq.git.testing.RequiresSandbox$Condition#isEnabled", disabledReason = "bwrap is not on PATH")
public @interface RequiresSandbox {
    /** The condition that JUnit evaluates. */
    final class Condition {
        private Condition() {}

        static boolean isEnabled() {
            return "true".equals(System.getenv("CI"))
                    || Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                            .anyMatch(directory -> new File(directory, "bwrap").canExecute());
        }
    }
}
