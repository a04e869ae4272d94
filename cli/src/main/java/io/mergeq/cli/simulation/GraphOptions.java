package io.mergeq.cli.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.shell.ShellScript;
import io.mergeq.git.Git;
import io.mergeq.git.targets.DeclaredGraph;
import io.mergeq.simulator.generator.ImportedCommit;
import io.mergeq.simulator.generator.TargetEdit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The source of the target graph for {@code workload import}. */
final class GraphOptions {
    @Option(
            names = "--targets-file",
            paramLabel = "FILE",
            description = "Take the targets and their dependencies from this targets file.")
    private @Nullable Path targetsFile;

    @Option(
            names = "--target-command",
            paramLabel = "COMMAND",
            description =
                    "Take them from the output of this command, which runs once in REPOSITORY, without a sandbox.")
    private @Nullable String targetCommand;

    /** Returns the graph of the checked-out commit of {@code repository}, or empty if no option selects one. */
    Optional<DeclaredGraph> loadGraph(Path repository) throws IOException, InterruptedException {
        Git git = new Git(repository);
        if (targetsFile != null && targetCommand != null) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "--targets-file and --target-command are mutually exclusive");
        } else if (targetsFile != null) {
            return Optional.of(new DeclaredGraph(targetsFile.toString(), Files.readString(targetsFile), git, "HEAD"));
        } else if (targetCommand != null) {
            return Optional.of(new DeclaredGraph(
                    "the target command's output", runCommand(targetCommand, repository), git, "HEAD"));
        }
        return Optional.empty();
    }

    static TargetEdit findEdit(DeclaredGraph graph, ImportedCommit commit) {
        SortedSet<String> edited = new TreeSet<>();
        for (String path : commit.paths()) {
            Set<String> owners = graph.findOwners(path);
            if (owners.isEmpty()) {
                return new TargetEdit(List.of(), graph.getTargets());
            }
            edited.addAll(owners);
        }
        return new TargetEdit(List.copyOf(edited), graph.findTransitiveDependents(edited));
    }

    private static String runCommand(String command, Path directory) throws IOException, InterruptedException {
        String script;
        try {
            script = ShellScript.createScript(command);
        } catch (IllegalArgumentException exception) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "--target-command: " + exception.getMessage(), exception);
        }
        Process process = new ProcessBuilder("bash", "--posix", "-c", script)
                .directory(directory.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        process.getOutputStream().close();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "the target command exited with status " + process.exitValue());
        }
        return output;
    }
}
