package io.mergeq.faults.pulls;

import picocli.CommandLine.Option;

/** The size of a {@link BacklogRun}. */
final class BacklogOptions {
    @Option(
            names = "--queued",
            description =
                    "Instead of running scenarios, queue this many pull requests on Gitea while landing is paused,"
                            + " and count requests while idle, while they land together, and while more arrive through a leader kill.")
    int queuedCount;

    @Option(names = "--waiting", description = "With --queued: labelled pull requests that lack an approval.")
    int waitingCount;

    @Option(names = "--unlabelled", description = "With --queued: further open pull requests.")
    int unlabelledCount;

    @Option(
            names = "--arrivals",
            description = "With --queued: pull requests that are labelled at --rate in each of the later phases.")
    int arrivalCount = 20;

    @Option(names = "--idle-s", description = "With --queued: the duration of the idle phase.")
    int idleDurationS = 120;
}
