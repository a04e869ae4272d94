package io.mergeq.faults.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.EventIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Counts the builds that have a live process, from the command lines in {@code /proc} and with no help from the workers. */
public final class ProcessTreeSampler {
    private static final long SAMPLE_INTERVAL_MS = 50;

    /** Covers the difference between the wall clock and the time of the event log. */
    private static final long CLOCK_TOLERANCE_MS = 100;

    private final String processTag = "mergeq-test-" + UUID.randomUUID() + "-";
    private final Pattern buildArgument = Pattern.compile(processTag + "(b\\d+)");
    private final Map<String, Long> lastSeenAtMs = new HashMap<>();
    private int sampleCount;
    private int maxTreeCount;

    public String getProcessTag() {
        return processTag;
    }

    public void sampleWhile(BooleanSupplier shouldContinue) throws InterruptedException {
        while (shouldContinue.getAsBoolean()) {
            long nowMs = System.currentTimeMillis();
            Set<String> liveBuilds = findLiveBuilds();
            liveBuilds.forEach(build -> lastSeenAtMs.put(build, nowMs));
            maxTreeCount = Math.max(maxTreeCount, liveBuilds.size());
            sampleCount++;
            Thread.sleep(SAMPLE_INTERVAL_MS);
        }
    }

    /** Checks the samples, and that no build has a process now. The queue must be idle. */
    public List<CheckResult> checkProcesses(int budget) {
        Set<String> liveBuilds = findLiveBuilds();
        return List.of(
                CheckResult.of(
                        "budget",
                        "processes",
                        0 < maxTreeCount && maxTreeCount <= budget,
                        "at most %d live process trees in %d samples, with a budget of %d"
                                .formatted(maxTreeCount, sampleCount, budget)),
                CheckResult.of(
                        "cleanup",
                        "processes",
                        liveBuilds.isEmpty(),
                        liveBuilds.isEmpty()
                                ? "no build process is left"
                                : "builds with live processes: " + liveBuilds));
    }

    /** Finds a tree that outlived its slot, which the count reveals only while the budget is fully used. */
    public CheckResult checkReleases(EventIndex log) {
        return CheckResult.ofViolations(
                "slots",
                "processes",
                "none of " + lastSeenAtMs.size() + " sampled trees was alive after the release of its slot",
                log.getBuilds().stream()
                        .filter(build -> lastSeenAtMs.getOrDefault(build.funding.build(), 0L) - CLOCK_TOLERANCE_MS
                                > build.releasedAtMs)
                        .map(build -> "build " + build.funding.build() + " had a process after the release of its slot")
                        .toList());
    }

    /** A scan takes time. The processes that match both during and after it were all alive at its end. */
    public Set<String> findLiveBuilds() {
        List<ProcessHandle> candidates = ProcessHandle.allProcesses()
                .filter(process -> findBuild(process).isPresent())
                .toList();
        return candidates.stream()
                .flatMap(process -> findBuild(process).stream())
                .collect(Collectors.toSet());
    }

    private Optional<String> findBuild(ProcessHandle process) {
        try {
            Matcher matcher =
                    buildArgument.matcher(Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"), ISO_8859_1));
            return matcher.find() ? Optional.of(matcher.group(1)) : Optional.empty();
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
