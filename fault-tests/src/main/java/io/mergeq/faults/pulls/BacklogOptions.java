package io.mergeq.faults.pulls;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The size and the machines of a {@link BacklogRun}. */
final class BacklogOptions {
    @Option(
            names = "--queued",
            description = "Instead of running scenarios, label this many pull requests of the profile 'peak' on Gitea."
                    + " Their builds take from --build-s to about twice that.")
    int queuedCount;

    @Option(names = "--group", description = "With --queued: earlier pull requests that become ready to land together.")
    int groupCount = 20;

    @Option(names = "--arrivals", description = "With --queued: later pull requests that are labelled at --rate.")
    int arrivalCount = 20;

    @Option(names = "--waiting", description = "With --queued: labelled pull requests that lack an approval.")
    int waitingCount;

    @Option(names = "--unlabelled", description = "With --queued: further open pull requests.")
    int unlabelledCount;

    @Option(names = "--files", description = "With --queued: the files of the repository.")
    int fileCount = 1_000;

    @Option(
            names = "--refs",
            description = "With --queued: old refs, of which a tenth are tags and the others pull refs.")
    int refCount;

    @Option(names = "--idle-s", description = "With --queued: the duration of the idle phase.")
    int idleDurationS = 120;

    @Option(
            names = "--gitea-url",
            paramLabel = "URL",
            description = "The URL of the Gitea that starts on this machine. Default: a loopback URL.")
    Optional<URI> giteaUrl = Optional.empty();

    @Option(
            names = "--gitea-settings",
            paramLabel = "FILE",
            description = "Overrides for Gitea's app.ini, such as TLS and a database.")
    Optional<Path> giteaSettingsFile = Optional.empty();

    @Option(
            names = "--setup-threads",
            description = "With --queued: pull requests that are opened at once. SQLite permits only one.")
    int setupThreadCount = 1;

    @ArgGroup(exclusive = false, heading = "With --queued, to run the nodes on other machines:%n")
    @Nullable
    Machines machines;

    /** The nodes that the operator starts. */
    static final class Machines {
        @Option(
                names = "--coordinators",
                required = true,
                split = ",",
                paramLabel = "HOST",
                description = "The coordinators' hosts.")
        List<String> coordinatorHosts = new ArrayList<>();

        @Option(names = "--workers", required = true, description = "The number of workers, which share the budget.")
        int workerCount;

        @Option(
                names = "--cluster-dir",
                required = true,
                paramLabel = "DIR",
                description = "Where to write the nodes' directories.")
        Path directory = Path.of("");
    }
}
