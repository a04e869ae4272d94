package io.mergeq.faults.pulls;

import com.google.common.base.Preconditions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.Main;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.faults.Directories;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code benchmarks/run admission}. */
@Command(
        name = "benchmarks/run admission",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Label pull requests on Gitea at a fixed rate, with a target command that keeps a core busy."
                + " Then label a burst that edits the graph's inputs, and an urgent one behind it.")
public final class AdmissionCommand implements Callable<Integer> {
    @Option(names = "--rate", description = "Pull requests per hour.")
    private int ratePerHour = 3_600;

    @Option(names = "--input-interval", description = "One in this many pull requests edits the graph's inputs.")
    private int inputInterval = 10;

    @Option(names = "--duration-s", description = "The time during which pull requests arrive.")
    private int durationS = 90;

    @Option(names = "--command-s", description = "The CPU time of the target command.")
    private double commandS = 20;

    @Option(names = "--burst", description = "The pull requests before the urgent one. The default is one per core.")
    private int burstCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--files", description = "Further files in the repository.")
    private int fileCount = 2_000;

    @Option(names = "--no-inputs", description = "The target command names no inputs, so it is never skipped.")
    private boolean omitsInputs;

    @Option(names = "--timeout-s", description = "The longest wait for the arrivals, and for the urgent one.")
    private int timeoutS = 120;

    @Option(names = "--launcher", description = "The program of the release to run.")
    private String launcher = Programs.LAUNCHER;

    public static void main(String[] arguments) {
        System.exit(Main.configureCommandLine(new CommandLine(new AdmissionCommand()))
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        int arrivalCount = (int) ((long) ratePerHour * durationS / 3_600);
        Preconditions.checkArgument(
                arrivalCount >= 2 && inputInterval > 0 && burstCount >= 0 && fileCount >= 0 && commandS >= 0,
                "--rate and --duration-s must give 2 pull requests, --input-interval must be positive, and no value negative");
        Path root = Deployment.createDirectory();
        long startNs = System.nanoTime();
        PrintWriter output = new PrintWriter(System.out, false, StandardCharsets.UTF_8);
        AdmissionRun.Progress progress = message -> output.printf(
                        "%4d s  %s%n",
                        Duration.ofNanos(System.nanoTime() - startNs).toSeconds(), message)
                .flush();
        progress.printMessage("Starting Gitea and the cluster. After a failure, the files stay in " + root);
        AdmissionRepository repository = new AdmissionRepository(
                root.resolve("clone"),
                new AdmissionRepository.Shape(
                        arrivalCount, inputInterval, burstCount, fileCount, commandS, !omitsInputs));
        GiteaServer server = new GiteaServer(root.resolve("gitea"), LoopbackPorts.findFreeRange(1));
        Deployment.Settings settings = new Deployment.Settings(
                /* seed= */ 1,
                /* budget= */ 16,
                Optional.of(Duration.ofSeconds(5)),
                /* usesBuildbot= */ false,
                List.of("--target-command=" + AdmissionRepository.TARGET_COMMAND, "--target-timeout=5m", "--workers=1"),
                launcher);
        AdmissionRun.Result result;
        try (Deployment deployment = new Deployment(root, server, repository.getClone(), settings)) {
            progress.printMessage("Opening " + repository.listChanges().size() + " pull requests");
            repository.openPullRequests(server);
            deployment.connectHost();
            result = new AdmissionRun(
                            deployment.getClient(), server, repository, Duration.ofSeconds(timeoutS), progress)
                    .runPhases(ratePerHour);
        }
        output.println(result.formatFigures());
        output.flush();
        if (!result.isCorrect()) {
            return ExitStatus.NEGATIVE_RESULT;
        }
        Directories.deleteDirectory(root);
        return ExitStatus.SUCCESS;
    }
}
