package io.mergeq.cli.simulation;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OptionChecks;
import io.mergeq.simulator.Oracle;
import io.mergeq.simulator.generator.ImportedCommit;
import io.mergeq.simulator.generator.LoadDescription;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.TargetGranularity;
import io.mergeq.simulator.generator.WorkloadImporter;
import io.mergeq.simulator.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code mergeq workload import}. */
@Command(
        name = "import",
        description = "Turn a git history into a workload. Order, authors, sizes and targets come from the commits;"
                + " build durations and failures are drawn.",
        sortOptions = false,
        abbreviateSynopsis = true)
final class ImportCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..1",
            paramLabel = "REPOSITORY",
            description = "The top-level directory of a local repository. Default: the current directory.")
    private Path repository = Path.of(".");

    @Option(
            names = "--revision",
            paramLabel = "REVISION",
            description = "The newest commit, or a range. Default: HEAD.")
    private String revision = "HEAD";

    @Option(
            names = "--target-depth",
            paramLabel = "INTEGER",
            description = "A file's target is its directory, truncated to this many components. Default: no limit.")
    private @Nullable Integer targetDepth;

    @Option(
            names = "--mean-dependencies",
            paramLabel = "NUMBER",
            description = "Choose the targets so that a change has this many dependencies on average (peak: 13).")
    private @Nullable Double meanDependencyCount;

    @Option(
            names = "--max-stack-length",
            paramLabel = "INTEGER",
            description = "Stack up to this many consecutive commits of one author. Default: 1, which forms no stacks.")
    private int maxStackLength = 1;

    @Option(
            names = "--exclude",
            paramLabel = "REGEX",
            description = "Ignore the paths that contain a match. Repeatable.")
    private List<Pattern> excludedPaths = new ArrayList<>();

    @Option(
            names = "--load",
            paramLabel = "LOAD",
            description = "The profile or description file (*.yaml) that the flags below override. Default: peak.")
    private String loadName = Profile.PEAK.toString();

    @Option(names = "--name", paramLabel = "NAME", description = "The workload's name. Default: the directory's.")
    private @Nullable String name;

    @Mixin
    private WorkloadOptions options = new WorkloadOptions();

    private @Nullable CommandSpec spec;

    @Spec
    void setSpec(CommandSpec spec) {
        this.spec = spec;
        LoadFlags.addFlags(spec, WorkloadImporter::usesParameter);
    }

    @Override
    public Integer call() throws IOException {
        CommandSpec command = Objects.requireNonNull(spec);
        TargetGranularity granularity = getGranularity();
        OptionChecks.checkRange("--max-stack-length", maxStackLength, 1, 1_000);
        Path directory = repository.toRealPath();
        LoadDescription load = new LoadDescription(
                        Objects.requireNonNullElse(name, String.valueOf(directory.getFileName())),
                        WorkloadArguments.getDescription(loadName).values())
                .withValues(LoadFlags.parseValues(command));
        int requiredCount = WorkloadArguments.reportInvalidLoad(
                load, () -> WorkloadImporter.getRequiredCommitCount(load, options.seed));
        List<ImportedCommit> commits =
                new CommitReader(directory, this::isExcludedPath).readCommits(revision, requiredCount);
        if (commits.isEmpty()) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    requiredCount == 0
                            ? "no change arrives in the workload; raise --hours or --changes-per-hour"
                            : "no commit of " + revision + " changes a path that is not excluded");
        }
        Workload workload = WorkloadImporter.importCommits(commits, granularity, load, options.seed, maxStackLength);
        options.writeWorkload(workload, command.commandLine().getOut());
        printSummary(command.commandLine().getErr(), workload, commits, requiredCount);
        return ExitStatus.SUCCESS;
    }

    private boolean isExcludedPath(String path) {
        return excludedPaths.stream().anyMatch(pattern -> pattern.matcher(path).find());
    }

    private TargetGranularity getGranularity() {
        if (meanDependencyCount == null) {
            if (targetDepth != null && targetDepth < 0) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR, "--target-depth must be at least 0, got " + targetDepth);
            }
            return new TargetGranularity.DirectoryDepth(Objects.requireNonNullElse(targetDepth, Integer.MAX_VALUE));
        }
        if (targetDepth != null) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "--target-depth and --mean-dependencies are mutually exclusive");
        }
        if (!Double.isFinite(meanDependencyCount) || meanDependencyCount < 0) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "--mean-dependencies must be finite and at least 0, got " + meanDependencyCount);
        }
        return new TargetGranularity.MeanDependencies(meanDependencyCount);
    }

    private static void printSummary(
            PrintWriter errors, Workload workload, List<ImportedCommit> commits, int requiredCount) {
        errors.printf(
                Locale.ROOT,
                "Imported %d commits by %d authors: %d targets, %.1f dependencies per change.%n",
                commits.size(),
                commits.stream().map(ImportedCommit::author).distinct().count(),
                workload.changes().stream()
                        .flatMap(change -> change.targets().stream())
                        .distinct()
                        .count(),
                Oracle.computeMeanDependencyCount(workload));
        if (commits.size() < requiredCount) {
            errors.println("The workload ends early: --hours at this rate needs " + requiredCount + " commits.");
        }
        long drawnSizeCount = commits.stream()
                .filter(commit -> commit.linesChanged().isEmpty())
                .count();
        if (drawnSizeCount > 0) {
            errors.println(
                    "The sizes of " + drawnSizeCount + " commits were drawn, because file contents are missing.");
        }
    }
}
