package io.mergeq.codehost.gitea;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import io.mergeq.codehost.Json;
import io.mergeq.config.LandingConfig;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Composes the commit message that Gitea's merge button proposes, from the repository's template if it has one. Thread-safe. */
final class GiteaMessages {
    private static final Duration TEMPLATE_MAX_AGE = Duration.ofMinutes(1);
    private static final Pattern VARIABLE = Pattern.compile("\\$(?:\\{(\\w+)}|(\\w+))");
    private static final Pattern ISSUE_REFERENCE = Pattern.compile("#([1-9]\\d{0,17})\\b");
    private static final int MAX_REFERENCE_COUNT = 100;

    private final GiteaApi api;
    private final boolean squashes;
    private final Supplier<Optional<String>> template;

    GiteaMessages(GiteaApi api, LandingConfig.MergeMethod method) {
        this.api = api;
        this.squashes = method == LandingConfig.MergeMethod.SQUASH;
        this.template = Suppliers.memoizeWithExpiration(
                () -> api.repository
                        .findJson("/contents/.gitea/default_merge_message/" + method.name() + "_TEMPLATE.md")
                        // An empty response must not pass for an empty template.
                        .filter(file ->
                                !Json.requireValue(file, "/type").asText().equals("dir"))
                        .map(file -> new String(
                                Base64.getMimeDecoder()
                                        .decode(file.path("content").asText()),
                                UTF_8)),
                TEMPLATE_MAX_AGE);
    }

    String composeMessage(JsonNode pull, List<JsonNode> reviews, String baseBranch) {
        String title = pull.path("title").asText().replaceAll("\\p{Cntrl}", " ");
        String description = pull.path("body").asText("").replace("\r\n", "\n").strip();
        // There, "#7" names an issue of the external tracker.
        boolean hasExternalTracker = pull.at("/base/repo/external_tracker").isObject();
        String reference =
                (hasExternalTracker ? "!" : "#") + pull.path("number").asLong();
        // The API omits the topic of a push to refs/for/BRANCH.
        String label = pull.at("/head/label").asText();
        String headBranch = label.isEmpty() ? pull.at("/head/ref").asText() : label;
        String reviewedOn = "Reviewed-on: " + pull.path("html_url").asText();
        String reviewedBy = reviews.stream()
                .filter(review -> review.path("official").asBoolean()
                        && !review.path("dismissed").asBoolean()
                        && review.path("state").asText().equals("APPROVED"))
                .map(review -> "Reviewed-by: " + formatIdentity(review.path("user")) + "\n")
                .collect(Collectors.joining());
        Optional<String> text = template.get();
        if (text.isEmpty()) {
            String source = pull.at("/head/repo_id").equals(pull.at("/base/repo_id"))
                    ? headBranch
                    : pull.at("/head/repo/full_name").asText() + ":" + headBranch;
            String start = squashes
                    ? (title + " (" + reference + ")\n\n" + description).strip()
                    : "Merge pull request '" + title + "' (" + reference + ") from " + source + " into " + baseBranch;
            return start + "\n\n" + reviewedOn + "\n" + reviewedBy;
        }
        Map<String, String> variables = Map.ofEntries(
                Map.entry("BaseRepoOwnerName", pull.at("/base/repo/owner/login").asText()),
                Map.entry("BaseRepoName", pull.at("/base/repo/name").asText()),
                Map.entry("BaseBranch", baseBranch),
                Map.entry("HeadRepoOwnerName", pull.at("/head/repo/owner/login").asText()),
                Map.entry("HeadRepoName", pull.at("/head/repo/name").asText()),
                Map.entry("HeadBranch", headBranch),
                Map.entry("PullRequestTitle", title),
                Map.entry("PullRequestDescription", description),
                Map.entry("PullRequestPosterName", pull.at("/user/login").asText()),
                Map.entry("PullRequestIndex", reference.substring(1)),
                Map.entry("PullRequestReference", reference),
                Map.entry(
                        "ClosingIssues",
                        hasExternalTracker || !text.get().contains("ClosingIssues")
                                ? ""
                                : formatClosingIssues(pull, title + "\n" + description)),
                Map.entry("ReviewedOn", reviewedOn),
                Map.entry("ReviewedBy", reviewedBy));
        List<String> parts = Splitter.on('\n')
                .limit(2)
                .trimResults()
                .splitToList(text.get().replace("\r\n", "\n").strip());
        return VARIABLE.matcher(String.join("\n\n", parts))
                .replaceAll(match -> Matcher.quoteReplacement(
                        variables.getOrDefault(match.group(match.group(1) == null ? 2 : 1), "")));
    }

    /** Gitea decides which references in {@code text} close an issue, by their markup, their keyword and their author's permission. */
    private String formatClosingIssues(JsonNode pull, String text) {
        return ISSUE_REFERENCE
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .distinct()
                .limit(MAX_REFERENCE_COUNT)
                // The timeline of an unknown number has status 500.
                .filter(number ->
                        api.repository.findJsonTwice("/issues/" + number).isPresent())
                .filter(number -> api.repository.findJsonTwice("/issues/" + number + "/timeline").stream()
                        .flatMap(Json::streamElements)
                        .anyMatch(event -> event.path("ref_action").asText().equals("closes")
                                && event.at("/ref_issue/html_url").equals(pull.path("html_url"))))
                .map(number -> "close #" + number)
                .collect(Collectors.joining(", "));
    }

    private static String formatIdentity(JsonNode user) {
        String name = user.path("full_name").asText().strip();
        return (name.isEmpty() ? user.path("login").asText() : name) + " <"
                + user.path("email").asText() + ">";
    }
}
