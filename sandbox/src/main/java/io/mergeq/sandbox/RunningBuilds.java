package io.mergeq.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.mergeq.config.DirectoryMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/** The sandboxed builds of this machine. A sandbox cannot hide a data directory that is created after its start. */
final class RunningBuilds {
    private static final long POLL_INTERVAL_MS = 200;

    private RunningBuilds() {}

    /**
     * Waits for the end of each running build that sees the marked {@code dataDirectory}. Later builds hide it.
     *
     * @param firstProcessScript the script by which the first process of a sandbox is recognized
     */
    static void awaitBuildsThatSee(Path dataDirectory, String firstProcessScript)
            throws IOException, InterruptedException {
        Path marker = DirectoryMarker.NODE_DATA.getFile(dataDirectory.toRealPath());
        List<ProcessHandle> builds = new ArrayList<>(ProcessHandle.allProcesses()
                .filter(process -> isBuild(process, firstProcessScript) && seesFile(process, marker))
                .toList());
        if (!builds.isEmpty()) {
            LoggerFactory.getLogger(RunningBuilds.class)
                    .warn(
                            "Waiting for the builds with the processes {}, whose sandboxes show the new directory {}. A data directory outside their added paths needs no wait",
                            builds,
                            dataDirectory);
        }
        while (!builds.isEmpty()) {
            Thread.sleep(POLL_INTERVAL_MS);
            builds.removeIf(process -> !process.isAlive() || !seesFile(process, marker));
        }
    }

    private static boolean isBuild(ProcessHandle process, String firstProcessScript) {
        try {
            return Files.readString(getProcessFile(process, "cmdline"), ISO_8859_1)
                            .startsWith("/bin/sh\0-c\0" + firstProcessScript)
                    && Files.readString(getProcessFile(process, "environ"), ISO_8859_1)
                            .contains("MERGEQ_BUILD_ID=");
        } catch (IOException e) {
            // It has ended, or belongs to another account, which cannot enter a data directory.
            return false;
        }
    }

    private static boolean seesFile(ProcessHandle process, Path file) {
        try {
            return Files.isSameFile(Path.of(getProcessFile(process, "root") + file.toString()), file);
        } catch (IOException e) {
            return false;
        }
    }

    private static Path getProcessFile(ProcessHandle process, String name) {
        return Path.of("/proc", Long.toString(process.pid()), name);
    }
}
