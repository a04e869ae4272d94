package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Comments;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.LfsCopier;
import io.mergeq.codehost.MergedPullRequest;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.QueueBranch;
import io.mergeq.codehost.RepositoryAccess;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.config.CiConfig;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.Token;
import io.mergeq.git.CommitFiles;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** A Gitea repository, accessed with the token of one of its administrators. */
public final class GiteaHost implements CodeHost {
    private static final int MAX_CONCURRENT_READS = 8;
    private static final ReadLimits READ_LIMITS =
            new ReadLimits(1, MAX_CONCURRENT_READS, Duration.ZERO, Optional.empty(), Double.POSITIVE_INFINITY);

    private final CodeHostConfig config;
    private final String mainlineBranch;
    private final LandingConfig landing;
    private final Token token;
    private final GiteaApi api;
    private final GiteaReader reader;
    private final GiteaBranches branches;
    private final GiteaLabelIndex labels;

    public GiteaHost(CodeHostConfig config, LandingConfig landing) {
        this.config = config;
        this.mainlineBranch = "";
        this.landing = landing;
        this.token = ((CodeHostCredentials.AccessToken) config.credentials()).token();
        this.api = new GiteaApi(config, token);
        this.reader = new GiteaReader(api, config.label(), landing);
        this.branches = new GiteaBranches(api);
        this.labels = new GiteaLabelIndex(api, config.label());
    }

    private GiteaHost(GiteaHost other, String branch, LandingConfig landing) {
        this.config = other.config;
        this.mainlineBranch = branch;
        this.landing = landing;
        this.token = other.token;
        this.api = other.api;
        this.reader = other.reader.forBranch(branch, landing);
        this.branches = other.branches;
        this.labels = other.labels;
    }

    @Override
    public CodeHost forBranch(String branch, LandingConfig branchLanding) {
        return new GiteaHost(this, branch, branchLanding);
    }

    @Override
    public ReadLimits getReadLimits() {
        return READ_LIMITS;
    }

    @Override
    public CiHost getCi() {
        return new GiteaCi(api, MAX_CONCURRENT_READS);
    }

    @Override
    public String getMainlineBranch() {
        return reader.getMainlineBranch();
    }

    @Override
    public LandingConfig.MergeMethod getMergeMethod() {
        return landing.mergeMethod();
    }

    @Override
    public String getGitCredentials() {
        // Gitea ignores the user name if the password is a token.
        return "mergeq:" + JsonClient.encodeText(token.value());
    }

    @Override
    public Map<Long, String> listLabelledVersions() {
        return labels.listVersions();
    }

    @Override
    public Optional<String> readSettingsVersion() {
        return Optional.of(reader.readSettingsVersion());
    }

    @Override
    public Map<Long, PullRequest> readPullRequests(List<Long> numbers) {
        Map<Long, PullRequest> pullRequests = new ConcurrentHashMap<>();
        ConcurrentReads.readAll(numbers, MAX_CONCURRENT_READS, number -> {
            Optional<PullRequest> pullRequest = reader.readPullRequest(number);
            pullRequest.ifPresent(found -> pullRequests.put(number, found));
            if (pullRequest.map(PullRequest::labelEvent).isEmpty()) {
                labels.removeNumber(number);
            }
        });
        return pullRequests;
    }

    @Override
    public Optional<MergedPullRequest> findMergedPullRequest(String commit) {
        return MergedPullRequest.findByCommit(
                api.repository.findJson("/commits/" + commit + "/pull").stream(),
                commit,
                api::listPages,
                new GiteaPushLog(api)::findFormerTip);
    }

    @Override
    public void requireReadAccess() {
        api.repository.getJson("/pulls?limit=1");
    }

    /** Gitea lists every ref whose name starts with {@code ref}. */
    @Override
    public Optional<String> findRefCommit(String ref) {
        return api.repository.findJson("/git/" + ref).stream()
                .flatMap(Json::streamElements)
                .filter(element -> element.path("ref").asText().equals(ref))
                .map(element -> Json.requireValue(element, "/object/sha").asText())
                .findFirst();
    }

    @Override
    public void requireAvailability() {
        GiteaRules.readRules(api, mainlineBranch, landing);
    }

    @Override
    public List<String> listUnsupportedRules() {
        return reader.getRules().unsupportedRules();
    }

    @Override
    public Optional<Long> findRepositoryId(String name) {
        return RepositoryAccess.findRepositoryId(api.server, name);
    }

    @Override
    public boolean isAdministrator(String user) {
        return RepositoryAccess.isAdministrator(api.repository, user);
    }

    @Override
    public boolean isPrivate() {
        return RepositoryAccess.isPrivate(api.repository);
    }

    @Override
    public void setStatus(PullRequest pullRequest, CommitStatus status) {
        api.repository.sendJson(
                "POST",
                "/statuses/" + pullRequest.headCommit(),
                Map.of(
                        "context",
                        STATUS_NAME,
                        "state",
                        GiteaReader.formatState(status.state()),
                        "description",
                        status.description(),
                        "target_url",
                        status.url()));
    }

    @Override
    public boolean hasSpareWriteCapacity() {
        return true;
    }

    @Override
    public void addCommentOnce(long number, String key, String markdown) {
        String path = "/issues/" + number + "/comments";
        if (!Comments.containsKey(api.listPages(path), key)) {
            api.repository.sendJson("POST", path, Comments.createRequestBody(key, markdown));
        }
    }

    @Override
    public void removeLabel(PullRequest pullRequest) {
        String path = "/issues/" + pullRequest.number() + "/labels";
        for (JsonNode label : api.listPages(path)) {
            if (label.path("name").asText().equals(config.label())) {
                api.repository.sendJson("DELETE", path + "/" + label.path("id").asLong(), null);
            }
        }
    }

    @Override
    public void dismissApproval(WebhookHint.EmptyApproval approval) {
        String path = "/pulls/" + approval.number() + "/reviews";
        try {
            for (JsonNode review : api.listPages(path)) {
                if (review.path("state").asText().equals("APPROVED")
                        && !review.path("dismissed").asBoolean()
                        && review.at("/user/login").asText().equals(approval.user())
                        && review.path("commit_id").asText().equals(approval.commit())) {
                    api.repository.sendJson(
                            "POST",
                            path + "/" + review.path("id").asLong() + "/dismissals",
                            Map.of(
                                    "message",
                                    "The diff was empty, because the base branch had the same commit. Please review it again."));
                }
            }
        } catch (CodeHostException e) {
            // These mean a closed or a deleted pull request.
            if (e.getHttpStatus() != 403 && e.getHttpStatus() != 404) {
                throw e;
            }
        }
    }

    @Override
    public String openPullRequest(String headBranch, String title, String body) {
        JsonNode pull = api.repository.sendJson(
                "POST",
                "/pulls",
                Map.of("head", headBranch, "base", getMainlineBranch(), "title", title, "body", body));
        return Json.requireValue(pull, "/html_url").asText();
    }

    @Override
    public void retargetPullRequest(long number) {
        api.repository.sendJson("PATCH", "/pulls/" + number, Map.of("base", getMainlineBranch()));
    }

    @Override
    public boolean markMerged(PullRequest pullRequest, String landedCommit) {
        String path = "/pulls/" + pullRequest.number();
        // Gitea ignores head_commit_id in a manual merge, so the head is compared as late as possible.
        JsonNode pull = api.repository.getJson(path);
        if (!pull.at("/head/sha").asText().equals(pullRequest.headCommit())) {
            return false;
        }
        if (pull.at("/base/ref")
                .asText()
                .equals(
                        mainlineBranch.isEmpty()
                                ? pull.at("/base/repo/default_branch").asText()
                                : mainlineBranch)) {
            api.repository.sendJson(
                    "POST", path + "/merge", Map.of("Do", "manually-merged", "MergeCommitID", landedCommit));
        } else {
            // Gitea refuses a commit that the base lacks, and also a new base that already has the head.
            api.repository.sendJson("PATCH", path, Map.of("state", "closed"));
        }
        return true;
    }

    @Override
    public BranchUsage readBranchUsage(PullRequest pullRequest, String branch) {
        return branches.readUsage(pullRequest, branch, reader.getRules().deletesBranches());
    }

    @Override
    public Map<Long, String> listOpenBases(String headBranch) {
        return branches.listOpenBases(headBranch);
    }

    @Override
    public Optional<String> copyLfsObjects(long number, List<CommitFiles.LfsObject> objects) {
        return new LfsCopier(config, getGitCredentials())
                .copyObjects(api.repository.getJson("/pulls/" + number), objects);
    }

    @Override
    public List<SetupRequirement> listSetupRequirements(
            Optional<Token> administratorToken,
            List<URI> webhookUrls,
            Optional<CiConfig> ci,
            List<QueueBranch> queueBranches) {
        return new GiteaSetup(config, api, new GiteaApi(config, administratorToken.orElse(token)), ci)
                .listRequirements(webhookUrls, queueBranches);
    }
}
