package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import io.mergeq.codehost.CodeHostException;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks and configures a Gitea repository. Repairs keep the existing entries of every allowlist, and edit no pattern rule. */
final class GiteaSetup {
    private static final List<String> WEBHOOK_EVENTS =
            List.of("pull_request", "pull_request_label", "pull_request_sync", "pull_request_review", "status");

    private static final String RESERVED_NAMES =
            "{" + SetupRequirement.FENCE_DIRECTORY + "," + LandingConfig.FENCE_BRANCH + "/**}";

    private final CodeHostConfig config;

    private final GiteaApi bot;
    private final GiteaApi administrator;
    private final Optional<CiConfig> ci;
    private final String botName;
    private final String defaultBranch;

    GiteaSetup(CodeHostConfig config, GiteaApi bot, GiteaApi administrator, Optional<CiConfig> ci) {
        this.ci = ci;
        this.config = config;

        this.bot = bot;
        this.administrator = administrator;
        this.botName = bot.readUserName();
        this.defaultBranch = administrator.readDefaultBranch();
    }

    List<SetupRequirement> listRequirements(List<URI> webhookUrls, List<QueueBranch> branches) {
        Stream<SetupRequirement> settings = Stream.of(
                new SetupRequirement(
                        botName + " is an administrator of the repository, to read its branch protection",
                        () -> bot.repository
                                .findJson("")
                                .map(repository ->
                                        repository.at("/permissions/admin").asBoolean())
                                .orElse(false),
                        this::grantAdministration),
                new SetupRequirement(
                        "the token of " + botName + " has the scopes write:repository and write:issue",
                        () -> hasWriteScope("/statuses/HEAD") && hasWriteScope("/labels"),
                        null),
                requireLabel(config.label(), "#1f6feb", "Land through the merge queue"),
                requireLabel(
                        CodeHostConfig.formatUrgentLabel(config.label()),
                        "#d1242f",
                        "Move to the front of the merge queue"),
                requireLabel(
                        CodeHostConfig.formatLowPriorityLabel(config.label()),
                        "#6e7781",
                        "Use only the spare capacity of the merge queue"),
                new SetupRequirement(
                        "pull requests can be marked as manually merged",
                        () -> bot.repository
                                .getJson("")
                                .path("allow_manual_merge")
                                .asBoolean(),
                        this::allowManualMerges),
                SetupRequirement.requireFenceName(this::hasConflictingBranch),
                requireReservedNames(),
                requireAllowlists(LandingConfig.FENCE_BRANCH, /* isFence= */ true));
        JsonNode repository = administrator.repository.getJson("");
        return Streams.concat(
                        settings,
                        branches.stream()
                                .filter(branch -> !branch.isPattern())
                                .flatMap(branch -> listBranchRequirements(repository, branch)),
                        branches.stream()
                                .filter(QueueBranch::isPattern)
                                .limit(1)
                                .map(unused -> requireAllowlists(QueueBranch.FENCE_PATTERN, /* isFence= */ true)),
                        requireTeamAccess(),
                        ci.stream().flatMap(this::listCiRequirements),
                        webhookUrls.stream().map(this::requireWebhook))
                .toList();
    }

    private Stream<SetupRequirement> listBranchRequirements(JsonNode repository, QueueBranch branch) {
        String name = branch.resolveName(defaultBranch);
        JsonNode rule = readProtectionIfPermitted(name);
        return Streams.concat(
                branch.findOwnFence(defaultBranch).stream().map(fence -> requireAllowlists(fence, /* isFence= */ true)),
                Stream.of(
                        requireAllowlists(name, /* isFence= */ false),
                        new SetupRequirement(
                                "mergeq has a signing key if " + name + " requires signed commits",
                                () -> branch.landing().signingKey().isPresent()
                                        || !readProtection(name)
                                                .path("require_signed_commits")
                                                .asBoolean(),
                                null)),
                requireMergeConsent(name, rule),
                SetupRequirement.requireRemoval(
                        branch,
                        GiteaRules.listUnsupportedRules(
                                repository, rule, branch.landing().mergeMethod())));
    }

    private Stream<SetupRequirement> listCiRequirements(CiConfig settings) {
        SetupRequirement deletion = new SetupRequirement(
                "no protection rule matches " + CiSetup.BRANCH_DIRECTORY
                        + "/*, because Gitea deletes no protected branch",
                () -> readProtection(CiSetup.SAMPLE_BRANCH).isMissingNode(),
                null);
        if (settings.reporter() instanceof CiConfig.Account account) {
            return Stream.of(
                    deletion,
                    new SetupRequirement(
                            "the CI's account " + account.login()
                                    + " exists and has write permission, to post statuses",
                            () -> administrator
                                    .repository
                                    .findJson(
                                            "/collaborators/" + JsonClient.encodeText(account.login()) + "/permission")
                                    .filter(access -> Set.of("write", "admin", "owner")
                                            .contains(access.path("permission").asText()))
                                    .isPresent(),
                            null));
        }
        return Stream.of(
                deletion,
                new SetupRequirement(
                        "the repository has Actions enabled; for another CI, pass --ci-account",
                        () -> administrator
                                .repository
                                .getJson("")
                                .path("has_actions")
                                .asBoolean(),
                        null),
                new SetupRequirement(
                        botName + " is an owner of the repository, to list the runs of Actions",
                        () -> bot.repository
                                .findJson("/actions/runs?limit=1", 403)
                                .isPresent(),
                        null));
    }

    private List<SetupChange> grantAdministration() {
        String path = "/collaborators/" + botName;
        SetupChange change = administrator
                .repository
                .findJson(path)
                .map(found -> administrator
                        .repository
                        .getJson(path + "/permission")
                        .path("permission")
                        .asText())
                .map(permission -> SetupChange.forRequest(
                        botName + " has " + permission + " permission again",
                        "PUT",
                        path,
                        Map.of("permission", permission)))
                .orElse(SetupChange.forRequest(botName + " is no collaborator", "DELETE", path, Map.of()));
        administrator.repository.sendJson("PUT", path, Map.of("permission", "admin"));
        return List.of(change.withExpectedFields(
                ((ObjectNode) administrator.repository.getJson(path + "/permission")).retain("permission")));
    }

    private List<SetupChange> allowManualMerges() {
        administrator.repository.sendJson("PATCH", "", Map.of("has_pull_requests", true, "allow_manual_merge", true));
        return List.of(SetupChange.forRequest(
                "pull requests cannot be marked as manually merged",
                "PATCH",
                "",
                Map.of("has_pull_requests", true, "allow_manual_merge", false)));
    }

    /** Without the permission, the requirements for the allowlists show the refusal. */
    private JsonNode readProtectionIfPermitted(String branch) {
        try {
            return readProtection(branch);
        } catch (CodeHostException e) {
            if (e.getHttpStatus() != 403) {
                throw e;
            }
            return MissingNode.getInstance();
        }
    }

    /** The queue lets every writer land, so only an administrator may add it to an allowlist that restricts merges. */
    private Stream<SetupRequirement> requireMergeConsent(String branch, JsonNode rule) {
        return rule.path("enable_merge_whitelist").asBoolean()
                        && !listAllowedUsers(rule, "merge").contains(botName)
                ? Stream.of(new SetupRequirement(
                        "an administrator has added " + botName + " to the existing merge allowlist of " + branch
                                + ", and so accepts that every writer can land a pull request through the queue",
                        () -> false,
                        null))
                : Stream.empty();
    }

    private boolean hasFence() {
        return administrator
                .repository
                .findJson(GiteaApi.formatBranchPath(LandingConfig.FENCE_BRANCH))
                .isPresent();
    }

    private boolean hasConflictingBranch() {
        return !hasFence()
                && administrator.listPages("/branches").stream()
                        .map(branch -> branch.path("name").asText())
                        .anyMatch(GiteaRules.parseBranchGlob(RESERVED_NAMES));
    }

    private SetupRequirement requireReservedNames() {
        String path = GiteaApi.formatProtectionPath(RESERVED_NAMES);
        return new SetupRequirement(
                "nobody can create the branches " + RESERVED_NAMES + " before " + LandingConfig.FENCE_BRANCH
                        + " exists",
                () -> hasFence() || administrator.repository.findJson(path).isPresent(),
                () -> {
                    administrator.repository.sendJson(
                            "POST", "/branch_protections", Map.of("rule_name", RESERVED_NAMES));
                    return List.of(SetupChange.forCreation("the protection of the branches " + RESERVED_NAMES, path));
                },
                /* locksBranch= */ true);
    }

    private Stream<SetupRequirement> requireTeamAccess() {
        GiteaWriters.Teams teams = GiteaWriters.Teams.readTeams(administrator);
        return teams.writers().stream()
                .filter(team -> teams.hasLabellers())
                .map(team -> new SetupRequirement(
                        botName + " is in team " + team.path("name").asText()
                                + " and its token has the scope read:organization, because another team may add labels but not write code",
                        () -> GiteaWriters.canListMembers(bot, team),
                        null));
    }

    /** No request lists a token's scopes. Gitea checks them before it refuses this request's invalid body. */
    private boolean hasWriteScope(String path) {
        try {
            bot.repository.sendJson("POST", path, List.of());
            return true;
        } catch (CodeHostException e) {
            if (e.getHttpStatus() != 403 && e.getHttpStatus() != 422) {
                throw e;
            }
            return e.getHttpStatus() == 422;
        }
    }

    private SetupRequirement requireLabel(String name, String color, String description) {
        return new SetupRequirement(
                "the label " + name + " exists", () -> Json.containsName(bot.listPages("/labels"), name), () -> {
                    JsonNode label = bot.repository.sendJson(
                            "POST", "/labels", Map.of("name", name, "color", color, "description", description));
                    return List.of(SetupChange.forCreation("the label " + name, "/labels/" + label.path("id")));
                });
    }

    /** Requires that the protection of {@code branch} restricts its updates to allowlists with the bot. */
    private SetupRequirement requireAllowlists(String branch, boolean isFence) {
        List<String> actions = isFence ? List.of("push", "force_push", "merge") : List.of("push", "merge");
        return new SetupRequirement(
                "branch " + branch + " is protected, with " + botName + " on its allowlists for "
                        + String.join(", ", actions).replace('_', ' '),
                () -> {
                    JsonNode rule = readProtection(branch);
                    return actions.stream()
                            .allMatch(action -> rule.path("enable_" + action).asBoolean(true)
                                    && rule.path("enable_" + getAllowlistName(action))
                                            .asBoolean()
                                    && listAllowedUsers(rule, action).contains(botName));
                },
                () -> !isFence || branch.equals(QueueBranch.FENCE_PATTERN)
                        ? List.of(writeAllowlists(branch, actions, isFence))
                        // The queue creates this branch later. Changes are undone in reverse order.
                        : List.of(
                                SetupChange.forCreation("branch " + branch, GiteaApi.formatBranchPath(branch)),
                                writeAllowlists(branch, actions, isFence)),
                /* locksBranch= */ true);
    }

    private SetupChange writeAllowlists(String branch, List<String> actions, boolean isFence) {
        JsonNode rule = readProtection(branch);
        Map<String, Object> fields = new HashMap<>();
        boolean ownRule = rule.path("rule_name").asText().equals(branch);
        if (rule.isMissingNode()) {
            fields.putAll(Map.of("required_approvals", 1, "block_on_rejected_reviews", true));
        } else if (!ownRule) {
            // A pattern covers other branches too. The branch gets a rule of its own, which takes precedence.
            if (!isFence) {
                rule.properties().forEach(field -> fields.put(field.getKey(), field.getValue()));
            }
            // Gitea replaces the priority 0 by the lowest one.
            fields.put("priority", Math.min(-1, rule.path("priority").asLong() - 1));
        }
        fields.put("rule_name", branch);
        for (String action : actions) {
            Set<String> users = new TreeSet<>(listAllowedUsers(rule, action));
            users.add(botName);
            fields.put("enable_" + action, true);
            fields.put("enable_" + getAllowlistName(action), true);
            fields.put(getAllowlistName(action) + "_usernames", users);
        }
        String path = GiteaApi.formatProtectionPath(branch);
        Optional<JsonNode> previous = administrator.repository.findJson(path);
        if (previous.isEmpty()) {
            ObjectNode created = (ObjectNode) administrator.repository.sendJson("POST", "/branch_protections", fields);
            return SetupChange.forCreation("the protection of branch " + branch, path)
                    .withExpectedFields(created.remove(List.of("created_at", "updated_at", "priority")));
        }
        // The undo resets the switches, which also govern the teams and the deploy keys.
        Set<String> governedFields = new HashSet<>(fields.keySet());
        actions.stream()
                .map(GiteaSetup::getAllowlistName)
                .forEach(name -> governedFields.addAll(List.of(name + "_teams", name + "_deploy_keys")));
        ObjectNode edited = (ObjectNode) administrator.repository.sendJson("PATCH", path, fields);
        return SetupChange.forRequest(
                        "the protection of branch " + branch + " has its former allowlists",
                        "PATCH",
                        path,
                        ((ObjectNode) previous.get()).retain(fields.keySet()))
                .withExpectedFields(edited.retain(governedFields));
    }

    private static List<String> listAllowedUsers(JsonNode rule, String action) {
        return Json.listTexts(rule.path(getAllowlistName(action) + "_usernames"));
    }

    private static String getAllowlistName(String action) {
        return action + (action.equals("force_push") ? "_allowlist" : "_whitelist");
    }

    /** Returns the rule in effect, which may be a pattern. If {@code branch} does not exist, it is the first that may match. */
    private JsonNode readProtection(String branch) {
        Optional<String> ruleName = administrator
                .repository
                .findJson(GiteaApi.formatBranchPath(branch))
                .map(json -> json.path("effective_branch_protection_name").asText());
        return administrator.listPages("/branch_protections").stream()
                .filter(rule -> ruleName.map(rule.path("rule_name").asText()::equals)
                        .orElseGet(() -> GiteaRules.parseBranchGlob(
                                        rule.path("rule_name").asText())
                                .test(branch)))
                .min(Comparator.comparingLong(rule -> rule.path("priority").asLong()))
                .orElse(MissingNode.getInstance());
    }

    private SetupRequirement requireWebhook(URI url) {
        Map<String, String> settings = WebhookHint.createWebhookSettings(url, config.webhookSecret());
        boolean usesActions = ci.filter(CiConfig::usesActions).isPresent();
        List<String> events = Stream.concat(
                        WEBHOOK_EVENTS.stream(), usesActions ? Stream.of("workflow_run") : Stream.empty())
                .toList();
        return new SetupRequirement(
                "a webhook sends pull request" + (usesActions ? ", workflow" : "") + " and status events to " + url,
                () -> listWebhooks(url).stream()
                        .anyMatch(hook -> hook.path("active").asBoolean()
                                && hook.at("/config/url").asText().equals(settings.get("url"))
                                && events.stream()
                                        .allMatch(event -> Json.listTexts(hook.path("events")).stream()
                                                .anyMatch(actual -> actual.startsWith(event)))),
                () -> {
                    listWebhooks(url)
                            .forEach(old -> administrator.repository.sendJson(
                                    "DELETE", "/hooks/" + old.path("id").asLong(), null));
                    JsonNode hook = administrator.repository.sendJson(
                            "POST",
                            "/hooks",
                            Map.of("type", "gitea", "active", true, "events", events, "config", settings));
                    return List.of(SetupChange.forCreation("the webhook to " + url, "/hooks/" + hook.path("id")));
                });
    }

    private List<JsonNode> listWebhooks(URI url) {
        return administrator.listPages("/hooks").stream()
                .filter(hook -> hook.at("/config/url").asText().startsWith(url.toString()))
                .toList();
    }
}
