package io.mergeq.faults;

import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.verify.VerificationOutput;
import io.mergeq.faults.git.WorkloadBranches;
import io.mergeq.faults.git.WorkloadRepository;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadFile;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.RunRecords;
import io.mergeq.verification.cluster.Verification;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code fault-tests/run git-load}. */
@Command(
        name = "git-load",
        description = "Submit a workload as branches to an empty test cluster, while other tools inject the faults.")
final class GitLoadCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "REPOSITORY", description = "The cluster's remote, from git-repository.")
    private Path repositoryDirectory = Path.of("");

    @Parameters(index = "1", paramLabel = "WORKLOAD", description = "The workload of that repository.")
    private Path workloadFile = Path.of("");

    @Parameters(
            index = "2",
            paramLabel = "DIR",
            description = "A new directory for the client histories and the event log.")
    private Path outputDirectory = Path.of("");

    @Mixin
    private RecordedLoad load = new RecordedLoad();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload workload = WorkloadFile.readWorkload(workloadFile);
        WorkloadBranches branches =
                new WorkloadBranches(workload, new WorkloadRepository(repositoryDirectory, workload));
        load.runBranchLoad(
                clientOptions.loadConfig(), workload, branches, RecordDirectory.createEmptyDirectory(outputDirectory));
        RunRecords records = RecordDirectory.readRecords(outputDirectory);
        Verification verification = Verification.fromLogReport(records.logReport())
                .withChecks(branches.checkResults(records.log().listLandings()));
        output.printResult(verification, writer -> VerificationOutput.printTable(verification, writer));
        VerificationOutput.rejectStatus(verification, CheckResult.Status.VIOLATED);
        return ExitStatus.SUCCESS;
    }
}
