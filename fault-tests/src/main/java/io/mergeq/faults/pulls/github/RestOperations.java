package io.mergeq.faults.pulls.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.javalin.http.HttpResponseException;
import io.mergeq.codehost.Json;
import io.mergeq.faults.pulls.Programs;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Answers the REST operations that mergeq calls. The caller synchronizes on {@code model}. */
record RestOperations(RepositoryModel model, String repositoryUrl, String installationToken, boolean isAdministrator) {
    /** Returns the response's body. A list is returned whole. */
    Object executeOperation(ApiDescription.Operation operation, Map<String, List<String>> query, JsonNode body) {
        UnaryOperator<String> parameter =
                name -> Objects.requireNonNull(operation.pathParameters().get(name));
        Supplier<RepositoryModel.Pull> issue = () -> model.getPull(Long.parseLong(parameter.apply("issue_number")));
        return switch (operation.id()) {
            case "apps/get-repo-installation" ->
                Map.of("id", 1, "permissions", model.settings.permissions, "events", model.settings.events);
            case "apps/create-installation-access-token" -> {
                if (!List.of(model.settings.repositoryName).containsAll(Json.listTexts(body.path("repositories")))) {
                    throw new HttpResponseException(422, "a repository does not exist");
                }
                yield Map.of("token", installationToken);
            }
            case "apps/get-by-slug" ->
                Optional.ofNullable(model.settings.publicApps.get(parameter.apply("app_slug")))
                        .orElseThrow(() -> new HttpResponseException(404, "Not Found"));
            case "users/get-by-username" ->
                Map.of(
                        "avatar_url",
                        repositoryUrl
                                + Optional.ofNullable(model.settings.appIdsWithLogos.get(parameter.apply("username")))
                                        .map(id -> "/in/" + id + "?v=4")
                                        .orElse("/u/" + RepositoryModel.CI_APP_ID + "?v=4"));
            case "actions/get-job-for-workflow-run" ->
                Map.of("steps", List.of(convertStep(model.getCheckRun(Integer.parseInt(parameter.apply("job_id"))))));
            case "apps/get-webhook-config-for-app" -> model.webhookSettings;
            case "apps/update-webhook-config-for-app" -> {
                model.webhookSettings = body;
                yield body;
            }
            case "repos/get" ->
                Map.of("id", 1, "default_branch", "main", "permissions", Map.of("admin", isAdministrator));
            case "repos/get-branch-rules" ->
                model.settings.omitsRules ? List.of() : model.listBranchRules(parameter.apply("branch"));
            case "repos/create-repo-ruleset" ->
                Map.of("id", model.rulesets.indexOf(addElement(model.rulesets, body)), "rules", body.path("rules"));
            // The index is the id, so an empty ruleset takes the place of the deleted one.
            case "repos/delete-repo-ruleset" ->
                model.rulesets.set(Integer.parseInt(parameter.apply("ruleset_id")), Json.MAPPER.createObjectNode());
            case "repos/list-pull-requests-associated-with-commit" ->
                model.pulls.stream()
                        .filter(pull -> pull.headCommit.equals(parameter.apply("commit_sha"))
                                || parameter.apply("commit_sha").equals(pull.mergeCommit))
                        .map(pull -> model.settings.omitsMergeCommit
                                ? Map.of("number", pull.number, "title", pull.title)
                                : Map.of(
                                        "number", pull.number,
                                        "title", pull.title,
                                        "merge_commit_sha", Strings.nullToEmpty(pull.mergeCommit)))
                        .toList();
            case "pulls/list-commits" ->
                List.of(Map.of(
                        "commit",
                        Map.of("message", model.getPull(Long.parseLong(parameter.apply("pull_number"))).title)));
            case "issues/delete-label" ->
                model.labels.removeIf(label -> label.path("name").asText().equals(parameter.apply("name")));
            case "repos/get-repo-ruleset" -> {
                JsonNode ruleset = model.rulesets.get(Integer.parseInt(parameter.apply("ruleset_id")));
                JsonNode actors = ruleset.path("bypass_actors");
                yield Map.of(
                        "rules",
                        Json.streamElements(ruleset.path("rules")).toList(),
                        "current_user_can_bypass",
                        actors.findValuesAsText("actor_id").contains(Integer.toString(RepositoryModel.APP_ID))
                                ? "always"
                                : "never");
            }
            case "issues/list-labels-for-repo" -> model.labels;
            case "issues/create-label" -> addElement(model.labels, body);
            case "issues/list-comments" -> Lists.transform(issue.get().comments, text -> Map.of("body", text));
            case "issues/create-comment" -> {
                if (issue.get().locked) {
                    throw new HttpResponseException(403, "the issue is locked");
                }
                yield Map.of(
                        "body",
                        addElement(issue.get().comments, body.path("body").asText()));
            }
            case "teams/get-membership-for-user-in-org" -> {
                if (!model.settings.teamMembers.containsEntry(
                        parameter.apply("team_slug"), parameter.apply("username"))) {
                    throw new HttpResponseException(404, "Not Found");
                }
                yield Map.of("state", "active");
            }
            case "issues/remove-label" -> {
                model.editPull(issue.get().number, "unlabeled", pull -> pull.labelled = false);
                yield List.of();
            }
            case "pulls/create" -> {
                String branch = body.path("head").asText();
                if (model.pulls.stream()
                        .anyMatch(pull -> pull.open && !pull.fromFork && pull.headBranch.equals(branch))) {
                    throw new HttpResponseException(422, "a pull request already exists for " + branch);
                }
                RepositoryModel.Pull pull = model.addPull(
                        body.path("title").asText(),
                        branch,
                        /* fromFork= */ false,
                        body.path("base").asText());
                pull.author = "mergeq[bot]";
                yield Map.of("html_url", repositoryUrl + "/pull/" + pull.number);
            }
            case "pulls/update" -> {
                model.editPull(Long.parseLong(parameter.apply("pull_number")), "edited", pull -> {
                    if (body.has("base") && pull.inNativeStack) {
                        throw new HttpResponseException(422, "the pull request is part of a stack");
                    }
                    model.changeBase(pull, body.path("base").asText(pull.baseBranch), "mergeq[bot]");
                    pull.open &= !body.path("state").asText().equals("closed");
                });
                yield Map.of();
            }
            case "pulls/get" ->
                model.getPull(Long.parseLong(parameter.apply("pull_number"))).inNativeStack
                        ? Map.of("stack", Map.of("number", 1))
                        : Map.of();
            case "pull-request-stacks/unstack" -> {
                model.pulls.forEach(pull -> pull.inNativeStack = false);
                yield Map.of();
            }
            case "git/delete-ref" ->
                Programs.runGit(model.gitDirectory, "update-ref", "-d", "refs/" + parameter.apply("ref"));
            case "checks/get-suite" ->
                Map.of(
                        "app",
                        Map.of(
                                "id",
                                model.findSuiteRun(Integer.parseInt(parameter.apply("check_suite_id")))
                                        .appId()));
            case "actions/list-workflow-runs-for-repo" ->
                Map.of(
                        "workflow_runs",
                        List.of(Map.of(
                                "run_attempt",
                                model.findSuiteRun(Integer.parseInt(Objects.requireNonNull(query.get("check_suite_id"))
                                                .get(0)))
                                        .fields()
                                        .path("run_attempt")
                                        .asInt(1))));
            case "actions/cancel-workflow-run", "actions/force-cancel-workflow-run" -> {
                RepositoryModel.WorkflowRun run =
                        Objects.requireNonNull(model.workflowRunsById.get(Integer.valueOf(parameter.apply("run_id"))));
                run.cancellations.add(operation.id());
                if (model.settings.refusesCancellations) {
                    throw new HttpResponseException(409, "the workflow run cannot be cancelled");
                }
                yield Map.of();
            }
            case "repos/list-commit-statuses-for-ref" ->
                Lists.reverse(model.statusesByCommit.get(parameter.apply("ref"))).stream()
                        .map(RestOperations::convertStatus)
                        .toList();
            case "checks/create" -> Map.of("id", model.createCheckRun(RepositoryModel.APP_ID, body));
            case "checks/update" ->
                Map.of("id", model.updateCheckRun(Integer.parseInt(parameter.apply("check_run_id")), body));
            default -> throw new UnsupportedOperationException("the test server lacks the operation " + operation.id());
        };
    }

    /** The only step of {@code job} has the job's conclusion, or none if its runner was lost. */
    private static JsonNode convertStep(RepositoryModel.CheckRun job) {
        boolean isLost = job.fields().path(RepositoryModel.LOST_RUNNER_FIELD).asBoolean();
        return Json.MAPPER
                .createObjectNode()
                .put(
                        "conclusion",
                        isLost ? null : job.fields().path("conclusion").asText(null));
    }

    /** Converts the fields of a {@code StatusContext}. */
    private static Map<String, Object> convertStatus(Map<String, Object> fields) {
        JsonNode status = Json.MAPPER.valueToTree(fields);
        String suffix = status.at("/creator/__typename").asText().equals("Bot") ? "[bot]" : "";
        return Map.of(
                "id", status.path("id").asLong(),
                "context", status.path("context").asText(),
                "state", Ascii.toLowerCase(status.path("state").asText()),
                "target_url", status.path("targetUrl").asText(),
                "creator", Map.of("login", status.at("/creator/login").asText() + suffix));
    }

    private static <T> T addElement(List<T> list, T element) {
        list.add(element);
        return element;
    }
}
