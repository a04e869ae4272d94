package io.mergeq.protocol.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.StopReason;
import io.mergeq.core.model.TestResults;
import java.util.List;
import org.junit.jupiter.api.Test;

class StopReasonFormatTest {
    @Test
    void reportOfAnEarlierReleaseGetsTheReasonThatItsMessageNames() {
        assertThat(decodeReport(TypesProto.BuildReport.Result.FAILED, "the command exceeded its timeout of 5m"))
                .isEqualTo(BuildReport.createTimeout(List.of(), "5m"));
        assertThat(decodeReport(TypesProto.BuildReport.Result.CANCELLED, "the worker shut down"))
                .isEqualTo(BuildReport.WORKER_SHUTDOWN);
        assertThat(decodeReport(TypesProto.BuildReport.Result.LOST, "the worker's session ended"))
                .isEqualTo(BuildReport.SESSION_END);
        assertThat(decodeReport(TypesProto.BuildReport.Result.FAILED, "the command exited with status 1")
                        .stopReason())
                .isEqualTo(StopReason.NONE);
    }

    @Test
    void reasonIsIndependentOfTheMessage() {
        for (String message :
                List.of("", BuildReport.createTimeout(List.of(), "5m").message())) {
            for (StopReason reason : StopReason.values()) {
                BuildReport report = new BuildReport(
                        BuildResult.FAILED,
                        List.of(),
                        message,
                        null,
                        List.of(),
                        List.of(),
                        false,
                        reason,
                        TestResults.NONE);

                assertThat(Mappers.BUILD_REPORT.decodeMessage(Mappers.BUILD_REPORT.encodeValue(report)))
                        .isEqualTo(report);
            }
        }
    }

    private static BuildReport decodeReport(TypesProto.BuildReport.Result result, String message) {
        return Mappers.BUILD_REPORT.decodeMessage(TypesProto.BuildReport.newBuilder()
                .setResult(result)
                .setMessage(message)
                .build());
    }
}
