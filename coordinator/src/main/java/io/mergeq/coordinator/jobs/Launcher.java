package io.mergeq.coordinator.jobs;

import io.mergeq.config.LauncherConfig;
import io.mergeq.config.Token;
import io.mergeq.core.model.BuildId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Asks a CI system for one job. The system may start none, or several, whatever the result. Thread-safe. */
interface Launcher {
    Duration TIMEOUT = Duration.ofSeconds(30);

    static Launcher create(LauncherConfig.Request request, List<String> labels) {
        String labelList = String.join(",", labels);
        return request instanceof LauncherConfig.HttpPost post
                ? new HttpLauncher(post, labelList)
                : new CommandLauncher(((LauncherConfig.ShellCommand) request).command(), labelList);
    }

    /**
     * Blocks until the system has accepted the request, for at most {@link #TIMEOUT}.
     *
     * @param build the build that waits for the job; the job may run others too
     */
    void launchJob(Token ticket, BuildId build) throws IOException, InterruptedException;
}
