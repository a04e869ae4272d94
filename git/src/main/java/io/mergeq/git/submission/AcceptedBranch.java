package io.mergeq.git.submission;

import com.google.common.base.Strings;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Submission;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitChangeProto;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.targets.GraphEdit;
import io.mergeq.git.targets.Target;
import io.mergeq.git.targets.TargetImpact;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The decoded payload of an accepted branch. */
public record AcceptedBranch(ChangeSpec spec, GitChange change, Analysis analysis) {
    /** Weak keys compare by identity. */
    private static final LoadingCache<Submission, AcceptedBranch> DECODED =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(AcceptedBranch::decodeSubmission));

    /**
     * What submission found out, stored so that no coordinator has to compute it again.
     *
     * @param ownCommits the commits that are neither on the mainline nor in an earlier change
     * @param pin the ref on the remote that keeps the commits reachable; null if the change needs none
     */
    public record Analysis(
            List<String> ownCommits,
            @Nullable String pin,
            @Nullable String allTargetsReason,
            GraphEdit graphEdit,
            @Nullable PullRequestOrigin pullRequest) {}

    public static AcceptedBranch fromSubmission(Submission submission) {
        return DECODED.getUnchecked(submission);
    }

    public static List<AcceptedBranch> fromSubmissions(List<Submission> submissions) {
        return submissions.stream().map(AcceptedBranch::fromSubmission).toList();
    }

    public static Map<ChangeId, TargetImpact> indexImpacts(Collection<AcceptedBranch> branches) {
        Map<ChangeId, TargetImpact> impacts = new LinkedHashMap<>();
        for (AcceptedBranch branch : branches) {
            impacts.put(branch.getId(), branch.getImpact());
        }
        return impacts;
    }

    public AcceptedBranch withOwnDiff(GitChange newChange, List<String> ownCommits) {
        return new AcceptedBranch(
                spec,
                newChange,
                new Analysis(
                        ownCommits,
                        analysis.pin(),
                        analysis.allTargetsReason(),
                        analysis.graphEdit(),
                        analysis.pullRequest()));
    }

    TargetImpact getImpact() {
        return new TargetImpact(spec.targets(), analysis.allTargetsReason(), analysis.graphEdit());
    }

    public ChangeId getId() {
        return spec.id();
    }

    public Payload toPayload() {
        GitChangeProto.Analysis.Builder builder = GitChangeProto.Analysis.newBuilder()
                .addAllOwnCommits(analysis.ownCommits())
                .setPin(Strings.nullToEmpty(analysis.pin()))
                .setAllTargetsReason(Strings.nullToEmpty(analysis.allTargetsReason()))
                .addAllEditedTargets(analysis.graphEdit().editedTargets())
                .addAllNewTargets(analysis.graphEdit().newTargets())
                .addAllSubstituteTargets(analysis.graphEdit().substituteTargets())
                .setGraphUnknown(analysis.graphEdit().unknown());
        for (Target target : analysis.graphEdit().newInputs()) {
            builder.addNewInputsBuilder()
                    .setName(target.name())
                    .addAllPaths(target.paths())
                    .addAllDependencies(target.dependencies());
        }
        if (analysis.pullRequest() != null) {
            builder.setPullRequest(analysis.pullRequest().toProto());
        }
        return GitChange.createPayload(change.toProto().setAnalysis(builder).build());
    }

    private static AcceptedBranch decodeSubmission(Submission submission) {
        GitChangeProto.GitChange message = GitChange.parsePayload(submission.payload());
        GitChangeProto.Analysis analysis = message.getAnalysis();
        List<Target> newInputs = Lists.transform(
                analysis.getNewInputsList(),
                target -> new Target(target.getName(), target.getPathsList(), target.getDependenciesList()));
        return new AcceptedBranch(
                submission.spec(),
                GitChange.fromProto(message),
                new Analysis(
                        message.hasAnalysis()
                                ? List.copyOf(analysis.getOwnCommitsList())
                                : List.of(message.getCommit()),
                        Strings.emptyToNull(analysis.getPin()),
                        Strings.emptyToNull(analysis.getAllTargetsReason()),
                        new GraphEdit(
                                analysis.getEditedTargetsList(),
                                newInputs,
                                analysis.getGraphUnknown(),
                                analysis.getNewTargetsList(),
                                analysis.getSubstituteTargetsList()),
                        analysis.hasPullRequest() ? PullRequestOrigin.fromProto(analysis.getPullRequest()) : null));
    }
}
