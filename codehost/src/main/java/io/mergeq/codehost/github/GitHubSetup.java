package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.QueueBranch;
import io.mergeq.codehost.SetupChange;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.codehost.ci.CiSetup;
import io.mergeq.config.CiConfig;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.LandingConfig;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks and configures a GitHub App and its repository. Existing rulesets are never modified.
 *
 * @param administrator the repository's API with the permission to create rulesets
 */
record GitHubSetup(CodeHostConfig config, LandingConfig landing, GitHubApi api, JsonClient administrator) {
    private static final List<String> WRITE_PERMISSIONS = List.of("contents", "pull_requests", "checks", "workflows");
    private static final List<String> READ_PERMISSIONS = List.of("statuses", "administration");
    private static final List<String> EVENTS = List.of("pull_request", "pull_request_review", "check_run", "status");

    List<SetupRequirement> listRequirements(List<URI> webhookUrls, Optional<CiConfig> ci, List<QueueBranch> branches) {
        JsonNode installation = api.app.readInstallation();
        String defaultBranch =
                Json.requireValue(api.repository.getJson(""), "/default_branch").asText();
        List<SetupRequirement> requirements = new ArrayList<>();
        WRITE_PERMISSIONS.forEach(name -> requirements.add(requirePermission(installation, name, "write")));
        READ_PERMISSIONS.forEach(name -> requirements.add(requirePermission(installation, name, "read")));
        boolean usesActions = ci.filter(CiConfig::usesActions).isPresent();
        requirements.add(requirePermission(installation, "actions", usesActions ? "write" : "read"));
        List<String> events = Stream.concat(EVENTS.stream(), usesActions ? Stream.of("workflow_run") : Stream.empty())
                .toList();
        requirements.add(new SetupRequirement(
                "the App subscribes to the events " + String.join(", ", events),
                () -> Json.listTexts(installation.path("events")).containsAll(events),
                null));
        requirements.add(requireLabel(config.label(), "1f6feb"));
        requirements.add(requireLabel(CodeHostConfig.formatUrgentLabel(config.label()), "d1242f"));
        requirements.add(requireLabel(CodeHostConfig.formatLowPriorityLabel(config.label()), "6e7781"));
        requirements.add(SetupRequirement.requireFenceName(this::hasConflictingBranch));
        requirements.addAll(requireRuleset(LandingConfig.FENCE_BRANCH, LandingConfig.FENCE_BRANCH));
        if (ci.isPresent()) {
            requirements.addAll(requireRuleset(CiSetup.BRANCH_DIRECTORY + "/**/*", CiSetup.SAMPLE_BRANCH));
        }
        for (QueueBranch branch : Iterables.filter(branches, branch -> !branch.isPattern())) {
            String name = branch.resolveName(defaultBranch);
            branch.findOwnFence(defaultBranch).ifPresent(fence -> requirements.addAll(requireRuleset(fence, fence)));
            requirements.addAll(requireRuleset(name, name));
            SetupRequirement.requireRemoval(
                            branch,
                            GitHubRules.readRules(api, branch.name(), branch.landing())
                                    .unsupportedRules())
                    .forEach(requirements::add);
        }
        if (branches.stream().anyMatch(QueueBranch::isPattern)) {
            requirements.addAll(
                    requireRuleset(QueueBranch.FENCE_PATTERN, QueueBranch.FENCE_PATTERN.replace("*", "=sample")));
        }
        SetupRequirement.requireRemoval(GitHubRules.listFenceRestrictions(api, landing))
                .forEach(requirements::add);
        webhookUrls.stream().findFirst().map(this::requireWebhook).ifPresent(requirements::add);
        return requirements;
    }

    /** Requires that only the App can update the branches that match {@code pattern}, of which {@code branch} is one. */
    private List<SetupRequirement> requireRuleset(String pattern, String branch) {
        return List.of(
                new SetupRequirement(
                        "a ruleset restricts updates of branch " + pattern,
                        () -> api.listBranchRules(branch).stream()
                                .anyMatch(rule -> rule.path("type").asText().equals("update")),
                        () -> createRuleset(pattern),
                        /* locksBranch= */ true),
                new SetupRequirement(
                        "the App may always bypass every ruleset of branch " + pattern,
                        () -> canBypassRulesets(branch),
                        null));
    }

    private static SetupRequirement requirePermission(JsonNode installation, String name, String level) {
        String actual = installation.path("permissions").path(name).asText();
        return new SetupRequirement(
                "the App has " + level + " permission for " + name,
                () -> actual.equals(level) || actual.equals("write"),
                null);
    }

    private boolean hasConflictingBranch() {
        JsonNode repository = api.queryRepository(
                "ref(qualifiedName: $name) { name } refs(refPrefix: $prefix, first: 1) { nodes { name } }",
                Map.of(
                        "name",
                        "refs/heads/" + SetupRequirement.FENCE_DIRECTORY,
                        "prefix",
                        "refs/heads/" + LandingConfig.FENCE_BRANCH + "/"));
        return repository.hasNonNull("ref") || !repository.at("/refs/nodes").isEmpty();
    }

    private boolean canBypassRulesets(String branch) {
        return api.listBranchRules(branch).stream()
                .map(rule -> rule.path("ruleset_id").asLong())
                .distinct()
                .map(id -> api.repository
                        .getJson("/rulesets/" + id)
                        .path("current_user_can_bypass")
                        .asText())
                .allMatch(Set.of("always", "exempt")::contains);
    }

    private List<SetupChange> createRuleset(String branch) {
        // Until the first landing creates the fence, a branch with one of the further names could prevent that.
        List<String> patterns = branch.equals(LandingConfig.FENCE_BRANCH)
                ? List.of(branch, SetupRequirement.FENCE_DIRECTORY, branch + "/**/*")
                : List.of(branch);
        JsonNode ruleset = administrator.sendJson(
                "POST",
                "/rulesets",
                Map.of(
                        "name",
                        "mergeq: " + branch,
                        "target",
                        "branch",
                        "enforcement",
                        "active",
                        "conditions",
                        Map.of(
                                "ref_name",
                                Map.of(
                                        "include",
                                        Lists.transform(patterns, "refs/heads/"::concat),
                                        "exclude",
                                        List.of())),
                        "bypass_actors",
                        List.of(Map.of(
                                "actor_id", api.app.getAppId(), "actor_type", "Integration", "bypass_mode", "always")),
                        "rules",
                        Stream.of("creation", "update", "deletion")
                                .map(type -> Map.of("type", type))
                                .toList()));
        SetupChange change = SetupChange.forCreation(
                        "the ruleset for branch " + branch, "/rulesets/" + ruleset.path("id"))
                .withExpectedFields(((ObjectNode) ruleset).retain("rules", "conditions"));
        // The queue creates the fence later. Changes are undone in reverse order.
        return branch.startsWith(LandingConfig.FENCE_BRANCH) && !branch.equals(QueueBranch.FENCE_PATTERN)
                ? List.of(
                        SetupChange.forCreation(
                                "branch " + branch, "/git/refs/" + JsonClient.encodeText("heads/" + branch)),
                        change)
                : List.of(change);
    }

    private SetupRequirement requireWebhook(URI url) {
        JsonClient client = api.app.getAppClient();
        Map<String, String> settings = WebhookHint.createWebhookSettings(url, config.webhookSecret());
        return new SetupRequirement(
                "the App sends webhooks to " + url,
                () -> client.getJson("/app/hook/config").path("url").asText().equals(settings.get("url")),
                () -> {
                    client.sendJson("PATCH", "/app/hook/config", settings);
                    return List.of(
                            SetupChange.forRequest("the App no longer sends webhooks to " + url, null, "", Map.of()));
                });
    }

    private SetupRequirement requireLabel(String name, String color) {
        return new SetupRequirement(
                "the label " + name + " exists", () -> Json.containsName(api.listPages("/labels"), name), () -> {
                    api.repository.sendJson("POST", "/labels", Map.of("name", name, "color", color));
                    return List.of(
                            SetupChange.forCreation("the label " + name, "/labels/" + JsonClient.encodeText(name)));
                });
    }
}
