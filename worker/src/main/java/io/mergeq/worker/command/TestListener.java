package io.mergeq.worker.command;

import io.mergeq.api.BuildTests;
import io.mergeq.core.model.FailedTest;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Receives what a build's command writes to its report directory.
 *
 * @param onFailures receives further failures while the command runs
 * @param onReports receives the reports when the command has ended. Those of a repeated command replace them
 */
record TestListener(FailureHandler onFailures, Consumer<BuildTests> onReports) {
    /** For a command that does not test the build's own tree. */
    static final TestListener NONE = new TestListener(tests -> {}, reports -> {});

    interface FailureHandler {
        void handleFailures(List<FailedTest> tests) throws IOException;
    }

    interface Condition {
        boolean isMet() throws IOException;
    }

    /** Returns a listener that drops the failures which occur while {@code condition} is met. */
    TestListener dropFailuresIf(Condition condition) {
        return new TestListener(
                tests -> {
                    if (!condition.isMet()) {
                        onFailures.handleFailures(tests);
                    }
                },
                onReports);
    }
}
