package io.mergeq.codehost.reconciler;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.MergedPullRequest;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.QueueBranch;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.config.CiConfig;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.Token;
import io.mergeq.git.CommitFiles;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A code host whose pull requests a test edits directly, and whose replies can be lost. */
final class InMemoryCodeHost implements CodeHost {
    /** An open, approved and labelled pull request from the branch {@code branch-NUMBER}. */
    static final class State {
        boolean open = true;
        String headCommit = createCommitId();
        List<BranchRules.Review> reviews;
        int approvalCount = 1;
        PullRequest.HeadHistory history = new PullRequest.HeadHistory(0, 1, Long.MAX_VALUE);
        PullRequest.BaseBranch base = new PullRequest.BaseBranch("main", "tip", true);
        PullRequest.LabelEvent labelEvent = new PullRequest.LabelEvent("1", 100, "mei", true);
        PullRequest.UrgentLabel urgentLabel;
        boolean hasLowPriorityLabel;
        String headBranch;
        String unmetRequirement;
        String unmetRequirementAfterRetargeting;
        boolean refusesRetargeting;
        boolean ignoresRetargeting;
        int retargetFailureCount;
        int retargetFailureStatus = 502;
        boolean fromFork;
        boolean branchMoved;
        boolean requiresCodeOwners;
        int commentStatus;
        String lfsRefusal;
        Runnable mergeListener = () -> {};
        CommitStatus status;
        final Map<String, String> commentsByKey = new HashMap<>();
    }

    static String createCommitId() {
        return UUID.randomUUID().toString().replace("-", "").repeat(2).substring(0, 40);
    }

    LandingConfig.MergeMethod mergeMethod = LandingConfig.MergeMethod.MERGE;
    private String mainlineBranch = "main";
    Map<Long, State> statesByNumber = new HashMap<>();
    final Set<Long> unreadableNumbers = ConcurrentHashMap.newKeySet();
    final List<String> unsupportedRules = new ArrayList<>();

    final Map<String, CommitStatus> statusesByCommit = new HashMap<>();
    boolean available = true;
    boolean lacksMainline;
    boolean isPrivate = true;
    int readCount;
    int writeCount;

    /** The write with this number, counted from 1, takes effect and then throws. */
    int failingWriteNumber;

    @Override
    public Optional<MergedPullRequest> findMergedPullRequest(String commit) {
        return Optional.empty();
    }

    @Override
    public void requireReadAccess() {}

    @Override
    public ReadLimits getReadLimits() {
        return new ReadLimits(1, 1, Duration.ZERO, Optional.empty(), Double.POSITIVE_INFINITY);
    }

    @Override
    public CiHost getCi() {
        throw new UnsupportedOperationException("the reconciler reads no CI runs");
    }

    @Override
    public String getMainlineBranch() {
        return mainlineBranch;
    }

    @Override
    public LandingConfig.MergeMethod getMergeMethod() {
        return mergeMethod;
    }

    /** The copy shares only the pull requests. */
    @Override
    public InMemoryCodeHost forBranch(String branch, LandingConfig landing) {
        InMemoryCodeHost copy = new InMemoryCodeHost();
        copy.mainlineBranch = branch;
        copy.statesByNumber = statesByNumber;
        return copy;
    }

    @Override
    public String getGitCredentials() {
        return "user:password";
    }

    @Override
    public Map<Long, String> listLabelledVersions() {
        return Map.copyOf(Maps.transformValues(
                Maps.filterValues(statesByNumber, state -> state.open && state.labelEvent != null),
                state -> state.headCommit));
    }

    @Override
    public Optional<String> readSettingsVersion() {
        if (lacksMainline) {
            throw new CodeHostException("the branch does not exist", 404);
        }
        return Optional.of(unsupportedRules.toString());
    }

    @Override
    public Optional<String> findRefCommit(String ref) {
        return Optional.empty();
    }

    @Override
    public void requireAvailability() {
        if (!available) {
            throw new CodeHostException("the host is down", 503);
        }
    }

    @Override
    public synchronized Map<Long, PullRequest> readPullRequests(List<Long> numbers) {
        readCount++;
        requireAvailability();
        if (numbers.stream().anyMatch(unreadableNumbers::contains)) {
            throw new CodeHostException("internal error", 500);
        }
        return Map.copyOf(Maps.transformEntries(
                Maps.filterKeys(statesByNumber, numbers::contains),
                (number, state) -> new PullRequest(
                        number,
                        state.headCommit,
                        "url",
                        "title",
                        "ada",
                        state.open,
                        false,
                        state.base,
                        state.fromFork ? null : Objects.requireNonNullElse(state.headBranch, "branch-" + number),
                        state.headCommit,
                        state.open ? state.labelEvent : null,
                        state.urgentLabel,
                        state.hasLowPriorityLabel,
                        createRequirements(state),
                        Suppliers.ofInstance(state.history),
                        () -> "message",
                        state.status)));
    }

    /** If the test has set {@code reviews}, {@code approvalCount} approvals are required. */
    private static PullRequest.Requirements createRequirements(State state) {
        return state.reviews == null
                ? new PullRequest.Requirements(List.of(), reviews -> Optional.ofNullable(state.unmetRequirement))
                : new PullRequest.Requirements(
                        state.reviews,
                        reviews -> Optional.ofNullable(new BranchRules(state.approvalCount, List.of())
                                .findUnmetRequirement(state.headCommit, false, reviews, List.of())),
                        false,
                        state.requiresCodeOwners
                                ? (owner, approvals) ->
                                        approvals.stream().anyMatch(review -> owner.equals("@" + review.user()))
                                : null);
    }

    @Override
    public List<String> listUnsupportedRules() {
        return unsupportedRules;
    }

    @Override
    public BranchUsage readBranchUsage(PullRequest pullRequest, String branch) {
        return statesByNumber.get(pullRequest.number()).branchMoved
                ? BranchUsage.MOVED
                : new BranchUsage(
                        List.copyOf(Maps.filterValues(
                                        statesByNumber,
                                        state -> state.base.name().equals(branch))
                                .keySet()),
                        true,
                        false);
    }

    @Override
    public Map<Long, String> listOpenBases(String headBranch) {
        return Map.copyOf(Maps.transformValues(
                Maps.filterValues(
                        readPullRequests(List.copyOf(statesByNumber.keySet())),
                        pull -> pull.open() && headBranch.equals(pull.headBranch())),
                pull -> pull.base().name()));
    }

    @Override
    public Optional<String> copyLfsObjects(long number, List<CommitFiles.LfsObject> objects) {
        return Optional.ofNullable(statesByNumber.get(number).lfsRefusal);
    }

    @Override
    public void setStatus(PullRequest pullRequest, CommitStatus status) {
        applyWrite(pullRequest.number(), state -> {
            statusesByCommit.put(pullRequest.headCommit(), status);
            state.status = state.headCommit.equals(pullRequest.headCommit()) ? status : state.status;
        });
    }

    @Override
    public Optional<Long> findRepositoryId(String name) {
        return Optional.empty();
    }

    @Override
    public boolean isAdministrator(String user) {
        return user.equals("root");
    }

    @Override
    public boolean isPrivate() {
        return isPrivate;
    }

    @Override
    public boolean hasSpareWriteCapacity() {
        return true;
    }

    @Override
    public void addCommentOnce(long number, String key, String markdown) {
        int status = statesByNumber.get(number).commentStatus;
        if (status != 0) {
            throw new CodeHostException("the issue is locked", status);
        }
        applyWrite(number, state -> state.commentsByKey.putIfAbsent(key, markdown));
    }

    @Override
    public void removeLabel(PullRequest pullRequest) {
        long number = pullRequest.number();
        applyWrite(number, state -> state.labelEvent = null);
    }

    @Override
    public String openPullRequest(String headBranch, String title, String body) {
        throw new UnsupportedOperationException("the reconciler opens no pull request");
    }

    @Override
    public void retargetPullRequest(long number) {
        applyWrite(number, state -> {
            if (state.retargetFailureCount-- > 0) {
                throw new CodeHostException("bad gateway", state.retargetFailureStatus);
            }
            if (state.refusesRetargeting) {
                throw new CodeHostException("the pull request already exists", 409);
            }
            state.base =
                    state.ignoresRetargeting ? state.base : new PullRequest.BaseBranch(mainlineBranch, "tip", true);
            state.unmetRequirement = state.unmetRequirementAfterRetargeting;
        });
    }

    @Override
    public boolean markMerged(PullRequest pullRequest, String landedCommit) {
        applyWrite(pullRequest.number(), state -> state.open = false);
        statesByNumber.get(pullRequest.number()).mergeListener.run();
        return true;
    }

    @Override
    public List<SetupRequirement> listSetupRequirements(
            Optional<Token> administratorToken,
            List<URI> webhookUrls,
            Optional<CiConfig> ci,
            List<QueueBranch> branches) {
        return List.of();
    }

    private synchronized void applyWrite(long number, Consumer<State> write) {
        write.accept(statesByNumber.get(number));
        if (++writeCount == failingWriteNumber) {
            throw new CodeHostException("the reply was lost");
        }
    }
}
