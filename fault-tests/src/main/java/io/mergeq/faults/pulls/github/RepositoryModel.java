package io.mergeq.faults.pulls.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.mergeq.codehost.Json;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.faults.pulls.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The state of the repository on the test server. Callers synchronize on it. */
final class RepositoryModel {
    /** The field of a check run that is true if its runner was lost. No API shows it. */
    static final String LOST_RUNNER_FIELD = "lost_runner";

    static final int APP_ID = 4242;
    static final int CI_APP_ID = 15;

    /** A pull request. Reviews and events have the fields of their GraphQL types. */
    static final class Pull {
        final int number;
        final String title;
        final String headBranch;
        final boolean fromFork;
        final Map<String, Map<String, Object>> reviewsByUser = new LinkedHashMap<>();
        final List<Map<String, Object>> events = new ArrayList<>();
        final List<Map<String, Object>> threads = new ArrayList<>();
        final String createdAt;
        final List<String> comments = new ArrayList<>();
        String baseBranch;
        String headCommit = "";
        boolean open = true;
        boolean labelled;
        boolean inNativeStack;
        boolean locked;
        String author = "mei";

        /** The head from which GitHub has created the test merge commit; empty if it has none. */
        String testMergeParent = "";

        String closedAt = "";

        @Nullable
        String mergeCommit;

        Instant updatedAt = Instant.EPOCH;

        Pull(int number, String title, String headBranch, boolean fromFork, String baseBranch, String createdAt) {
            this.createdAt = createdAt;
            this.number = number;
            this.title = title;
            this.headBranch = headBranch;
            this.fromFork = fromFork;
            this.baseBranch = baseBranch;
        }

        String getTestMergeCommit() {
            return "%040d".formatted(number);
        }

        List<Map<String, Object>> listLabels() {
            return labelled ? List.of(Map.of("name", CodeHostConfig.DEFAULT_LABEL)) : List.of();
        }
    }

    /** A check run. {@code fields} are those of the requests that created and updated it. */
    record CheckRun(int id, int appId, ObjectNode fields) {
        int getSuiteId() {
            return fields.path("suite_id").asInt(appId);
        }
    }

    /** A run of a workflow. Its id is also that of its check suite. */
    static final class WorkflowRun {
        final int id;
        final String commit;
        final String event;
        final String branch;

        /** The ids of the REST operations that have asked for its cancellation. */
        final List<String> cancellations = new ArrayList<>();

        Instant createdAt = Instant.now();

        /** A {@code CheckConclusionState}, or empty until it completes. */
        String conclusion = "";

        WorkflowRun(int id, String commit, String event, String branch) {
            this.id = id;
            this.commit = commit;
            this.event = event;
            this.branch = branch;
        }
    }

    final Path gitDirectory;
    final Path forkDirectory;
    final List<Pull> pulls = new ArrayList<>();
    final List<JsonNode> labels = new ArrayList<>();
    final List<JsonNode> rulesets = new ArrayList<>();
    final Map<Integer, WorkflowRun> workflowRunsById = new LinkedHashMap<>();
    ServerSettings settings = new ServerSettings();

    /** The fields of each {@code StatusContext}, oldest first. */
    final ListMultimap<String, Map<String, Object>> statusesByCommit = ArrayListMultimap.create();

    /** Takes the name and the new tip of each branch that mergeq's App has pushed. */
    BiConsumer<String, String> pushListener = (branch, commit) -> {};

    volatile JsonNode webhookSettings = Json.MAPPER.createObjectNode();

    private final List<CheckRun> checkRuns = new ArrayList<>();
    private final ListMultimap<String, CheckRun> checkRunsByCommit = ArrayListMultimap.create();
    private Map<String, String> announcedTips = Map.of();
    private Instant lastEventTime = Instant.EPOCH;
    private final BiConsumer<String, Map<String, Object>> webhookSender;

    /** {@code webhookSender} takes the name of a webhook's schema and its payload. */
    RepositoryModel(Path directory, BiConsumer<String, Map<String, Object>> webhookSender) {
        this.gitDirectory = directory.resolve("monorepo.git");
        this.forkDirectory = directory.resolve("fork.git");
        this.webhookSender = webhookSender;
        for (Path repository : List.of(gitDirectory, forkDirectory)) {
            Programs.runGit(directory, "init", "--bare", "--initial-branch=main", repository.toString());
            // Keeps refs in the files that readBranchTip reads.
            Programs.runGit(repository, "config", "gc.auto", "0");
        }
    }

    Pull addPull(String title, String headBranch, boolean fromFork, String baseBranch) {
        Pull pull = new Pull(pulls.size() + 1, title, headBranch, fromFork, baseBranch, takeEventTime());
        pulls.add(pull);
        detectPushes();
        return pull;
    }

    Pull getPull(long number) {
        return pulls.get((int) number - 1);
    }

    /** Applies {@code edit}, and sends the webhook {@code pull-request-EVENT}. */
    void editPull(long number, String event, Consumer<Pull> edit) {
        Pull pull = getPull(number);
        edit.accept(pull);
        if (!pull.open && pull.closedAt.isEmpty()) {
            pull.closedAt = takeEventTime();
        }
        pull.updatedAt = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        webhookSender.accept(
                "pull-request-" + event, Map.of("pull_request", Map.of("number", number, "labels", pull.listLabels())));
    }

    /** Returns a time in whole seconds. Users act at least a second apart, so the clock advances for those that act faster. */
    String takeEventTime() {
        lastEventTime = Instant.ofEpochSecond(
                Math.max(lastEventTime.getEpochSecond() + 1, Instant.now().getEpochSecond()));
        return lastEventTime.toString();
    }

    void addEvent(Pull pull, String type, Map<String, Object> fields) {
        Map<String, Object> event = new HashMap<>(fields);
        event.putAll(Map.of(
                "__typename", type, "id", "E_" + pull.number + "_" + pull.events.size(), "createdAt", takeEventTime()));
        pull.events.add(event);
    }

    void changeBase(Pull pull, String branch, String actor) {
        if (!branch.equals(pull.baseBranch)) {
            addEvent(
                    pull,
                    "BaseRefChangedEvent",
                    Map.of("previousRefName", pull.baseBranch, "actor", GitHubServer.createUser(actor)));
            pull.baseBranch = branch;
        }
    }

    /** Returns all check runs of {@code commit}, oldest first. Like GitHub's rollup, it includes those that were replaced. */
    List<CheckRun> getCheckRuns(String commit) {
        return checkRunsByCommit.get(commit);
    }

    /** Returns the latest run of a suite. */
    CheckRun findSuiteRun(int suiteId) {
        return Streams.findLast(checkRuns.stream().filter(run -> run.getSuiteId() == suiteId))
                .orElseThrow();
    }

    CheckRun getCheckRun(int id) {
        return checkRuns.get(id - 1);
    }

    int createCheckRun(int appId, JsonNode fields) {
        CheckRun run = new CheckRun(checkRuns.size() + 1, appId, Json.MAPPER.createObjectNode());
        checkRuns.add(run);
        getCheckRuns(fields.path("head_sha").asText()).add(run);
        return updateCheckRun(run.id(), fields);
    }

    int updateCheckRun(int id, JsonNode fields) {
        ObjectNode stored = checkRuns.get(id - 1).fields().setAll((ObjectNode) fields);
        webhookSender.accept(
                stored.has("conclusion") ? "check-run-completed" : "check-run-created",
                Map.of("check_run", stored.deepCopy().retain("name", "head_sha")));
        return id;
    }

    /** Adds {@code run}, or with a {@code conclusion} completes it. */
    void updateWorkflow(WorkflowRun run, String conclusion) {
        run.conclusion = conclusion;
        workflowRunsById.put(run.id, run);
        webhookSender.accept(
                conclusion.isEmpty() ? "workflow-run-requested" : "workflow-run-completed",
                Map.of("workflow_run", Map.of("id", run.id, "head_sha", run.commit, "head_branch", run.branch)));
    }

    /** Returns the tip of each branch below {@code mergeq/}, which only mergeq's App pushes. */
    private Map<String, String> listQueueBranches() {
        return Programs.runGit(
                        gitDirectory, "for-each-ref", "--format=%(objectname)%(refname:lstrip=2)", "refs/heads/mergeq")
                .lines()
                .collect(Collectors.toMap(line -> line.substring(40), line -> line.substring(0, 40)));
    }

    /** Tells {@link #pushListener} of the branches that have changed since the last call. */
    void announcePushes() {
        Map<String, String> tips = listQueueBranches();
        tips.forEach((branch, commit) -> {
            if (!commit.equals(announcedTips.get(branch))) {
                pushListener.accept(branch, commit);
            }
        });
        announcedTips = tips;
    }

    /** Returns the rules for {@code branch}, each with the id of its ruleset. */
    List<JsonNode> listBranchRules(String branch) {
        String ref = "refs/heads/" + branch;
        List<JsonNode> rules = new ArrayList<>();
        for (int index = 0; index < rulesets.size(); index++) {
            if (Json.listTexts(rulesets.get(index).at("/conditions/ref_name/include")).stream()
                    .anyMatch(pattern -> pattern.endsWith("*")
                            ? ref.startsWith(pattern.replace("**/*", "").replace("*", ""))
                            : ref.equals(pattern))) {
                for (JsonNode rule : rulesets.get(index).path("rules")) {
                    rules.add(((ObjectNode) rule).deepCopy().put("ruleset_id", index));
                }
            }
        }
        return rules;
    }

    /** Returns the tip of each branch that an open pull request targets. */
    Map<String, String> readBaseTips() {
        return Maps.filterValues(
                Maps.toMap(
                        pulls.stream()
                                .filter(pull -> pull.open)
                                .map(pull -> pull.baseBranch)
                                .iterator(),
                        branch -> readBranchTip(gitDirectory, branch)),
                tip -> !tip.isEmpty());
    }

    /** Returns whether a rule requires pull requests for {@code branch}, as the tests of {@code main} assume without one. */
    boolean requiresReviews(String branch) {
        return branch.equals("main")
                || listBranchRules(branch).stream()
                        .anyMatch(rule -> rule.path("type").asText().equals("pull_request"));
    }

    /** Moves the head of each open pull request whose branch has moved, and closes those that have lost a branch. */
    void detectPushes() {
        for (Pull pull : pulls) {
            Path source = pull.fromFork ? forkDirectory : gitDirectory;
            String tip = pull.open ? readBranchTip(source, pull.headBranch) : pull.headCommit;
            if (pull.open
                    && (tip.isEmpty()
                            || readBranchTip(gitDirectory, pull.baseBranch).isEmpty())) {
                editPull(pull.number, "closed", unused -> pull.open = false);
            } else if (!tip.equals(pull.headCommit)) {
                if (!pull.headCommit.isEmpty()
                        && !Programs.runGit(source, "rev-list", "-1", tip + ".." + pull.headCommit)
                                .isEmpty()) {
                    addEvent(pull, "HeadRefForcePushedEvent", Map.of());
                }
                Programs.runGit(
                        source,
                        "push",
                        "--force",
                        gitDirectory.toString(),
                        tip + ":refs/pull/" + pull.number + "/head");
                editPull(pull.number, "synchronize", unused -> pull.headCommit = tip);
            }
        }
    }

    /** Marks the open pull requests against {@code branch} as merged whose heads it has merged since {@code oldTip}. */
    void detectMerges(String branch, String oldTip) {
        for (String line : Programs.runGit(gitDirectory, "rev-list", "--merges", "--parents", oldTip + ".." + branch)
                .lines()
                .toList()) {
            for (Pull pull : pulls) {
                if (pull.open && pull.baseBranch.equals(branch) && line.endsWith(pull.headCommit)) {
                    pull.mergeCommit = line.substring(0, line.indexOf(' '));
                    editPull(pull.number, "closed", unused -> pull.open = false);
                }
            }
        }
    }

    /** Returns the tip of {@code branch}, or empty if it does not exist. */
    static String readBranchTip(Path repository, String branch) {
        try {
            Path file = repository.resolve("refs/heads/" + branch);
            return Files.isDirectory(file) ? "" : Files.readString(file).strip();
        } catch (NoSuchFileException e) {
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
