package io.mergeq.faults.pulls;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A CI that knows nothing of mergeq. For each check of a pushed commit it runs {@code sh test.sh CHECK}, and reports to a {@link TestHost}. */
public interface TestCi extends Closeable {
    List<String> CHECKS = List.of("ci/linux", "ci/windows");

    /** The time during which the CI has queued or run any check of one push, from its own records. */
    record Run(String branch, String commit, long startMs, long endMs) {}

    /** Returns the arguments of {@code mergeq connect} that say who reports, and with {@code cancels} how runs are stopped. */
    List<String> getConnectArguments(boolean cancels);

    /** Returns every run so far. One that has not ended has the end {@link Long#MAX_VALUE}. */
    List<Run> listRuns();

    /** Loses everything that is running, and starts nothing for {@code outage}. */
    void killServer(Duration outage) throws IOException, InterruptedException;
}
