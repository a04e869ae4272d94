package io.mergeq.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.testing.CommandResult;
import io.mergeq.cli.testing.InProcessCommands;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.EventSource;
import io.mergeq.verification.cluster.RecordFiles;
import io.mergeq.verification.cluster.RunRecords;
import io.mergeq.verification.cluster.Verification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VerifyCommandTest {
    /** A and B land in order under a budget of 2. C is cancelled while it builds, and D lands after a loss of quorum. */
    private static final String VALID_RUN = """
            1 log queue_initialized budget=2
            1 w1 worker_started
            1 w2 worker_started
            2 client request operation=submit change=A
            3 log change_accepted change=A
            4 client response operation=submit change=A
            4 log change_accepted change=B
            5 log build_funded build=b1 head=A session=w1 worker=w1
            5 log build_funded build=b2 head=B session=w2 worker=w2 assumes_landed=[A]
            6 w1 build_started build=b1 tree=[A]
            6 w2 build_started build=b2 tree=[A,B]
            10 w1 build_stopped build=b1 result=passed
            10 w2 build_stopped build=b2 result=passed
            11 log build_finished build=b1 result=passed
            11 log change_landed change=A build=b1
            11 log build_finished build=b2 result=passed
            11 log change_landed change=B build=b2
            12 client verdict change=A event={time_s:11,type:change_landed,change:A,build:b1}
            13 client request operation=read_change change=A
            14 client response operation=read_change change=A state=landed
            15 client request operation=read_queue
            16 client response operation=read_queue queue={event_cursor:9,landed_count:2}
            20 log change_accepted change=C
            20 log change_accepted change=D
            21 log build_funded build=b3 head=C session=w1 worker=w1
            21 log build_funded build=b4 head=D session=w1 worker=w1 assumes_not_landed=[C]
            22 w1 build_started build=b3 tree=[C]
            24 w1 build_started build=b4 tree=[D]
            25 client request operation=cancel change=C
            26 log change_cancelled change=C
            26 log build_cancel_requested build=b3
            27 client response operation=cancel change=C
            28 w1 build_stopped build=b3 result=cancelled
            29 log build_finished build=b3 result=cancelled
            30 fault partition end_ms=60000 quorum_lost=true
            31 client request operation=read_change change=D
            32 client response operation=read_change change=D error={code:unavailable}
            35 w1 build_stopped build=b4 result=passed
            61 log build_finished build=b4 result=passed
            61 log change_landed change=D build=b4
            """;

    /** The backup holds b5 as running. The funding of b6 follows it. */
    private static final String RESTORED_RUN = VALID_RUN + """
            62 log change_accepted change=E
            63 log build_funded build=b5 head=E session=w1 worker=w1
            64 w1 build_started build=b5 tree=[E]
            66 w2 build_started build=b6 tree=[F]
            67 w2 build_stopped build=b6 result=passed
            68 w1 build_stopped build=b5 result=passed
            70 log build_cancel_requested build=b5 reason=preempted
            70 log build_finished build=b5 result=cancelled
            70 log session_opened session=previous-epoch
            80 log build_funded build=b70000 head=E session=w1 worker=w1
            81 w1 build_started build=b70000 tree=[E]
            90 w1 build_stopped build=b70000 result=passed
            91 log build_finished build=b70000 result=passed
            91 log change_landed change=E build=b70000
            """;

    @TempDir
    Path directory;

    @Test
    void acceptsValidRun() throws IOException {
        RecordScript.writeRecords(VALID_RUN, directory);

        assertThat(listChecks(runVerify("--strict").assertSuccess(), "holds"))
                .contains("P1 clients", "P2 workers", "P3 workers", "P4 faults", "P5 workers", "P6 workers");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            P1 clients | the log lacks the change    | submit change=A | submit change=lost
            P1 clients | is stale                    | state=landed | state=pending
            P1 clients | is stale                    | state=landed | error={code:not_found}
            P1 clients | is stale                    | event_cursor:9,landed_count:2 | event_cursor:6,landed_count:0
            P1 clients | contradicts the log         | state=landed | state=failed
            P1 clients | contradicts the log         | build:b1 | build:b2
            P1 clients | contradicts the log         | cancel change=C | cancel change=D
            P1 clients | contradicts the log         | response operation=cancel | response error={code:change_final} operation=cancel
            P1 clients | counts 1 landed changes     | landed_count:2 | landed_count:1
            P1 clients | but the log ends at         | event_cursor:9 | event_cursor:99
            P1 log     | are not final               | 61 log change_landed | 61 log ignored
            P2 workers | but failed on its worker    | stopped build=b1 result=passed | stopped build=b1 result=failed
            P2 workers | w2 did not complete it      | w2 build_stopped | w2 ignored
            P2 workers | differs from its funded path | tree=[A,B] | tree=[B]
            P2 workers | differs from its funded path | tree=[D] | tree=[C,D]
            P2 workers | which had not landed        | tree=[A] | tree=[B,A]
            P3 workers | released its slot           | 10 w2 build_stopped | 23 w2 build_stopped
            P3 workers | released its slot           | w2 build_stopped | w2 ignored
            P3 workers | with a budget of 1          | budget=2 | budget=1
            P4 faults  | succeeded without a quorum  | error={code:unavailable} | state=pending
            P4 faults  | change D landed             | 61 log | 40 log
            P4 faults  | decided and read            | 35 w1 | 40 client verdict change=D event={time_s:61,type:change_landed,change:D,build:b4};35 w1
            P5 workers | cancelled without a request | stopped build=b4 result=passed | stopped build=b4 result=cancelled
            P5 workers | never released              | 29 log build_finished | 29 log ignored
            P5 workers | held its slot               | 10 w1 build_stopped | 19 w1 build_stopped
            P6 workers | started twice               | 22 w1 | 12 w1 build_started build=b1 tree=[A];22 w1
            P6 workers | does not fund it            | 22 w1 | 12 w2 build_started build=b9 tree=[C];22 w1
            P6 workers | does not fund it            | head=B session=w2 | head=B session=w1
            P6 workers | run the same tree at once   | tree=[A,B] | tree=[A]
            """)
    void rejectsBadRecord(String check, String message, String original, String replacement) throws IOException {
        RecordScript.writeRecords(VALID_RUN.replace(original, replacement.replace(';', '\n')), directory);

        assertThat(listChecks(runVerify().assertExitStatus(ExitStatus.NEGATIVE_RESULT), "violated"))
                .containsPattern(check + ": .*" + message);
    }

    @Test
    void rejectsBuildThatIsFundedAndStartedWithoutQuorum() throws IOException {
        RecordScript.writeRecords(VALID_RUN.replaceAll(".* client .*", "").replace("30 fault", "9 fault"), directory);

        assertThat(listChecks(runVerify(), "violated")).contains("P4 faults: build b3 was funded and started");
    }

    @ParameterizedTest
    @ValueSource(strings = {"8 w2 lease_extended lease_deadline_ms=9000", "9 w2 worker_started"})
    void endsBuildOfKilledWorkerAtLeaseDeadlineOrRestart(String lastRecord) throws IOException {
        RecordScript.writeRecords(VALID_RUN.replaceAll("10 w2 .*", lastRecord), directory);

        assertThat(listChecks(runVerify(), "holds")).contains("P3 workers");
    }

    @ParameterizedTest
    @CsvSource({"25, VIOLATED", "8, HOLDS"})
    void countsBuildOfBusyClusterUntilTheLastRecordOfItsWorker(int lastRecordS, CheckResult.Status expectedStatus)
            throws IOException {
        RecordScript.writeRecords(VALID_RUN.replaceAll("10 w2 .*", lastRecordS + " w2 lease_extended"), directory);
        RecordFiles files = RecordFiles.findFiles(List.of(directory));
        EventSource busyLog =
                consumer -> !EventSource.fromFile(files.eventLogs.get(0)).readEntries(consumer);

        assertThat(Verification.checkRecords(RunRecords.readRecords(files, busyLog), Verification.DEFAULT_TOLERANCE_MS)
                        .checks())
                .filteredOn(
                        check -> check.promise().equals("P3") && check.source().equals("workers"))
                .extracting(CheckResult::status)
                .containsExactly(expectedStatus);
    }

    @Test
    void namesChecksThatLackRecords() throws IOException {
        RecordScript.writeRecords(VALID_RUN.replaceAll("\\d+ (client|fault|w2) .*", ""), directory);

        assertThat(listChecks(runVerify().assertSuccess(), "unchecked"))
                .contains("P1 clients", "P4 faults", "P3 workers", "[w2]");
        runVerify("--strict").assertExitStatus(ExitStatus.NEGATIVE_RESULT);
    }

    @Test
    void reportsDroppedActivityRecordAsUnchecked() throws IOException {
        RecordScript.writeRecords(VALID_RUN.replaceAll("10 w2 .*", "30 w2 lease_extended sequence=3"), directory);

        assertThat(listChecks(runVerify().assertSuccess(), "unchecked")).contains("P2 workers", "P3 workers");
    }

    @Test
    void readsRotatedActivityFilesOldestFirst() throws IOException {
        RecordScript.writeRecords(VALID_RUN, directory);
        List<String> lines = Files.readAllLines(directory.resolve("w1/activity.jsonl"));
        Files.write(directory.resolve("w1/activity.jsonl.2"), lines.subList(0, 2));
        Files.write(directory.resolve("w1/activity.jsonl.1"), lines.subList(2, 4));
        Files.write(directory.resolve("w1/activity.jsonl"), lines.subList(4, lines.size()));

        runVerify("--strict").assertSuccess();
    }

    @Test
    void namesFileAndLineOfInvalidRecord() throws IOException {
        RecordScript.writeRecords(VALID_RUN.replace("started build=b2", "started"), directory);

        assertThat(runVerify().assertExitStatus(ExitStatus.USAGE_ERROR).standardError())
                .contains("w2/activity.jsonl:2: build is required");
    }

    @Test
    void checksSimulationLogAgainstItsWorkload() throws IOException {
        Path workload = directory.resolve("peak.jsonl");
        Path events = directory.resolve("events.jsonl");
        InProcessCommands.runCommand("workload", "generate", "peak", "--hours=0.05", "--output", workload)
                .assertSuccess();
        InProcessCommands.runCommand("simulate", workload, "--events", events).assertSuccess();
        InProcessCommands.runCommand("verify", events, "--workload", workload).assertSuccess();

        Files.writeString(events, Files.readString(events).replaceFirst("\"passed\"", "\"failed\""));
        InProcessCommands.runCommand("verify", events, "--workload", workload)
                .assertExitStatus(ExitStatus.NEGATIVE_RESULT);
    }

    @Test
    void ignoresFilesInAWorkersCheckouts() throws IOException {
        RecordScript.writeRecords(VALID_RUN, directory);
        Path checkout = Files.createDirectories(directory.resolve("w1/builds/0/checkout"));
        Files.writeString(checkout.resolve("data.jsonl"), "[1]\n");

        runVerify("--strict", directory.resolve("w1").toString()).assertSuccess();
    }

    @ParameterizedTest
    @CsvSource({"65, holds", "75, violated"})
    void requiresFundingOnlyForBuildsThatStartAfterARestore(int startS, String expectedStatus) throws IOException {
        RecordScript.writeRecords(
                VALID_RUN + "70 log session_opened session=previous-epoch\n" + startS
                        + " w2 build_started build=b9 tree=[E]",
                directory);

        assertThat(listChecks(runVerify(), expectedStatus)).contains("P6 workers");
    }

    @Test
    void acceptsDiscardedBuildOfSessionThatARestoreClosedAtTheTimeOfTheBackup() throws IOException {
        RecordScript.writeRecords(VALID_RUN + """
                62 log session_opened session=previous-epoch
                62 log session_closed session=w2
                65 w2 build_started build=b9 tree=[E]
                70 log session_closed session=previous-epoch
                70 log session_opened session=previous-epoch
                """, directory);

        assertThat(listChecks(runVerify(), "holds")).contains("P6 workers");
    }

    @Test
    void acceptsBuildsThatARestoreCancelledOrDiscarded() throws IOException {
        RecordScript.writeRecords(RESTORED_RUN, directory);

        runVerify("--strict").assertSuccess();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            P6 workers | does not fund it   | 66 w2 build_started | 34 w2 build_started
            P6 workers | does not fund it   | build=b6 | build=b0
            P6 workers | does not fund it   | build=b6 | build=b70001
            P6 workers | does not fund it   | 62 log change | 62 log session_closed session=w2;62 log change
            P6 workers | does not fund it   | build=b5 head=E session=w1 | build=b5 head=E session=w2
            P6 workers | started twice      | 67 w2 | 67 w2 build_started build=b6 tree=[F];67 w2
            P6 workers | started twice      | 68 w1 | 65 w1 build_started build=b5 tree=[E];68 w1
            P3 workers | released its slot  | 68 w1 | 85 w1
            P3 workers | discarded its slot | 67 w2 | 85 w2
            """)
    void rejectsBadRecordAroundARestore(String check, String message, String original, String replacement)
            throws IOException {
        RecordScript.writeRecords(RESTORED_RUN.replace(original, replacement.replace(';', '\n')), directory);

        assertThat(listChecks(runVerify(), "violated")).containsPattern(check + ": .*" + message);
    }

    private CommandResult runVerify(String... flags) {
        return InProcessCommands.runCommand(
                Stream.concat(Stream.of("verify", "--json", directory.toString()), Stream.of(flags))
                        .toArray());
    }

    private static String listChecks(CommandResult result, String status) {
        return result.parseJson(Verification.class).checks().stream()
                .filter(check -> check.status().toString().equals(status))
                .map(check -> check.promise() + " " + check.source() + ": " + check.detail())
                .collect(Collectors.joining("\n"));
    }
}
