package io.mergeq.codehost;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.mergeq.codehost.ci.CiWebhooks;
import io.mergeq.config.Token;
import java.io.IOException;
import java.net.URI;
import java.security.MessageDigest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a webhook says may have changed. It only causes a read or the dismissal of an approval,
 * so its loss, repetition or delay cannot cause a wrong state.
 * Gitea and GitHub use the same signature header and the same fields.
 *
 * @param number the pull request, or 0
 * @param mayBeLabelled whether the pull request may have the queue's label
 * @param commit the commit whose check has changed, or empty
 * @param emptyApproval the approval that the event reports, if its diff was empty
 */
public record WebhookHint(
        long number,
        boolean mayBeLabelled,
        String commit,
        @Nullable EmptyApproval emptyApproval) {
    /**
     * An approval of the head {@code commit} while the base branch was at that commit too. If Gitea loses the pushes to that
     * branch, only the webhook shows this. See journal/approved-diffs.md.
     */
    public record EmptyApproval(long number, String user, String commit) {}

    /** The path on which coordinators receive webhooks. */
    public static final String PATH = "/webhooks/code-host";

    public static final String SIGNATURE_HEADER = "X-Hub-Signature-256";

    /** The query parameter that tells the secrets of several repositories apart. */
    public static final String SECRET_ID_PARAMETER = "secret_id";

    public WebhookHint(long number, boolean mayBeLabelled, String commit) {
        this(number, mayBeLabelled, commit, null);
    }

    /** Returns the settings of a webhook. Hosts never return its secret, so a digest in the URL reveals an outdated one. */
    public static Map<String, String> createWebhookSettings(URI url, Token secret) {
        return Map.of(
                "url",
                url + "?" + SECRET_ID_PARAMETER + "=" + computeSecretId(secret),
                "content_type",
                "json",
                "secret",
                secret.value());
    }

    public static String computeSecretId(Token secret) {
        return secret.computeHash().hex().substring(0, 8);
    }

    /** Returns the {@code OWNER/NAME} that the JSON {@code body} of an event names, or the empty string. */
    public static String parseRepositoryName(byte[] body) throws IOException {
        return Json.MAPPER.readTree(body).at("/repository/full_name").asText();
    }

    /** Returns the value of {@link #SIGNATURE_HEADER} for {@code body}. */
    public static String computeSignature(Token secret, byte[] body) {
        return "sha256=" + Hashing.hmacSha256(secret.value().getBytes(UTF_8)).hashBytes(body);
    }

    public static boolean isAuthentic(Token secret, byte[] body, @Nullable String signature) {
        return signature != null
                && MessageDigest.isEqual(computeSignature(secret, body).getBytes(UTF_8), signature.getBytes(UTF_8));
    }

    /** Parses the JSON {@code body} of any event. Events about a merge or mergeq's own status name nothing. */
    public static WebhookHint parse(byte[] body, String label) throws IOException {
        JsonNode event = Json.MAPPER.readTree(body);
        JsonNode pullRequest = event.path("pull_request");
        if (pullRequest.path("merged").asBoolean()) {
            return new WebhookHint(0, false, "");
        }
        JsonNode checkRun = event.path("check_run");
        boolean ownStatus =
                checkRun.path("name").asText(event.path("context").asText()).equals(CodeHost.STATUS_NAME);
        // Gitea's event "label_updated" can list the labels from before the update.
        boolean mayBeLabelled = event.path("action").asText().equals("label_updated")
                || Json.containsName(pullRequest.path("labels"), label);
        long number = pullRequest.path("number").asLong();
        String headCommit = pullRequest.at("/head/sha").asText();
        boolean approvesEmptyDiff = event.at("/review/type").asText().equals("pull_request_review_approved")
                && headCommit.equals(pullRequest.at("/base/sha").asText());
        return new WebhookHint(
                number,
                mayBeLabelled,
                ownStatus
                        ? ""
                        : CiWebhooks.findCommit(event).orElse(event.path("sha").asText()),
                approvesEmptyDiff
                        ? new EmptyApproval(number, event.at("/sender/login").asText(), headCommit)
                        : null);
    }
}
