package io.mergeq.cli.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.cli.ExitStatus;
import java.io.IOException;

/** The exit status and output of one finished command. */
public record CommandResult(int exitStatus, String standardOutput, String standardError) {
    /** Asserts the exit status, and shows the output if it differs. */
    public CommandResult assertExitStatus(int expected) {
        assertThat(exitStatus)
                .as("exit status after the output:%n%s%s", standardOutput, standardError)
                .isEqualTo(expected);
        return this;
    }

    public CommandResult assertSuccess() {
        return assertExitStatus(ExitStatus.SUCCESS);
    }

    public JsonNode parseJson() {
        return parseJson(JsonNode.class);
    }

    public <T> T parseJson(Class<T> type) {
        try {
            return ApiJson.MAPPER.readValue(standardOutput, type);
        } catch (IOException e) {
            throw new AssertionError("standard output is not valid JSON: " + this, e);
        }
    }
}
