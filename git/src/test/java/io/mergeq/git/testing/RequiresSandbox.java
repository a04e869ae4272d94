package io.mergeq.git.testing;

import java.io.File;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIf;

/** Skips a test class that runs commands in the default sandbox unless this account can start it. CI never skips it. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@EnabledIf(
        value = "io.mergeq.git.testing.RequiresSandbox$Condition#isEnabled",
        disabledReason = "bwrap, slirp4netns or access to /dev/net/tun is missing")
public @interface RequiresSandbox {
    /** The condition that JUnit evaluates. */
    final class Condition {
        private Condition() {}

        static boolean isEnabled() {
            return "true".equals(System.getenv("CI"))
                    || (isOnPath("bwrap") && isOnPath("slirp4netns") && new File("/dev/net/tun").canWrite());
        }

        private static boolean isOnPath(String program) {
            return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                    .anyMatch(directory -> new File(directory, program).canExecute());
        }
    }
}
