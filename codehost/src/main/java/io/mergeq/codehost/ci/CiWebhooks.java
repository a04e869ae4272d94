package io.mergeq.codehost.ci;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.WebhookHint;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Recognizes the webhooks of Gitea and GitHub that announce CI results. Like a {@link WebhookHint}, they only cause a read. */
public final class CiWebhooks {
    private static final List<String> EXECUTION_FIELDS =
            List.of("check_run", "check_suite", "workflow_job", "workflow_run");

    private CiWebhooks() {}

    /** Returns the commit whose run may have changed according to the JSON {@code body} of any event. */
    public static Optional<String> findCommit(byte[] body) throws IOException {
        return findCommit(Json.MAPPER.readTree(body));
    }

    public static Optional<String> findCommit(JsonNode event) {
        // Gitea's event for a new branch has the field "sha" too.
        return Stream.concat(
                        event.has("context") ? Stream.of(event.path("sha")) : Stream.empty(),
                        EXECUTION_FIELDS.stream().map(field -> event.path(field).path("head_sha")))
                .map(JsonNode::textValue)
                .filter(Objects::nonNull)
                .findFirst();
    }
}
