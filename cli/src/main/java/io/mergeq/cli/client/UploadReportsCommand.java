package io.mergeq.cli.client;

import io.mergeq.api.BuildLog;
import io.mergeq.api.BuildTests;
import io.mergeq.api.TestUploadResult;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.testreports.InvalidReportException;
import io.mergeq.testreports.ReportDirectory;
import io.mergeq.testreports.ReportSummaries;
import io.mergeq.testreports.TargetReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq ci upload}. */
@Command(name = "upload", description = "Upload the test reports of a run on the team's CI, before its checks end.")
final class UploadReportsCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "RUN", description = "The run, such as b12, or its branch mergeq/build/b12.")
    private String run = "";

    @Parameters(
            index = "1",
            paramLabel = "DIRECTORY",
            description =
                    "Holds JUnit XML reports, no other XML file, and optionally " + ReportDirectory.TARGETS_FILE + ".")
    private Path directory = Path.of("");

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        String runId = run.substring(run.lastIndexOf('/') + 1);
        BuildLog.parseBuildId("RUN", runId);
        BuildTests tests = ReportSummaries.toBuildTests(readReports());
        TestUploadResult result = clientOptions.createClient().uploadTests(runId, tests);
        output.printResponse(
                result,
                writer -> writer.printf(
                        "Uploaded to run %s: tests %d, failures %d%n",
                        result.run(), result.testCount(), result.failureCount()));
        return ExitStatus.SUCCESS;
    }

    private List<TargetReport> readReports() throws IOException {
        if (!Files.isDirectory(directory)) {
            throw new CommandException(ExitStatus.USAGE_ERROR, directory + " is no directory");
        }
        try {
            return new EnvironmentMask(System.getenv()).readMaskedReports(directory.toRealPath());
        } catch (InvalidReportException e) {
            throw new CommandException(ExitStatus.USAGE_ERROR, String.valueOf(e.getMessage()));
        }
    }
}
