package io.mergeq.git.submission;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.Payload;
import io.mergeq.core.queue.Submission;
import io.mergeq.git.GitChange;
import io.mergeq.git.targets.GraphEdit;
import io.mergeq.git.targets.TargetImpact;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The decoded payload of an accepted branch: a {@link GitChange}, followed by one line of JSON. */
public record AcceptedBranch(ChangeSpec spec, GitChange change, Analysis analysis) {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    /** Every submission reads every pending change. Weak keys compare by identity. */
    private static final LoadingCache<Submission, AcceptedBranch> DECODED =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(AcceptedBranch::decodeSubmission));

    /**
     * What submission found out, stored so that no coordinator has to compute it again.
     *
     * @param ownCommits the commits that are neither on the mainline nor in an earlier change
     * @param pin the ref on the remote that keeps the commits reachable; null if the change failed at submission
     */
    public record Analysis(
            List<String> ownCommits,
            @Nullable String pin,
            @Nullable String allTargetsReason,
            GraphEdit graphEdit) {}

    public static AcceptedBranch fromSubmission(Submission submission) {
        return DECODED.getUnchecked(submission);
    }

    public static List<AcceptedBranch> fromSubmissions(List<Submission> submissions) {
        return submissions.stream().map(AcceptedBranch::fromSubmission).toList();
    }

    public static Map<ChangeId, TargetImpact> indexImpacts(Collection<AcceptedBranch> branches) {
        Map<ChangeId, TargetImpact> impacts = new LinkedHashMap<>();
        for (AcceptedBranch branch : branches) {
            impacts.put(
                    branch.getId(),
                    new TargetImpact(
                            branch.spec.targets(), branch.analysis.allTargetsReason(), branch.analysis.graphEdit()));
        }
        return impacts;
    }

    public ChangeId getId() {
        return spec.id();
    }

    public Payload toPayload() {
        return new Payload(
                GitChange.PAYLOAD_TYPE, change.toPayload().data() + "\n" + MAPPER.valueToTree(analysis), List.of());
    }

    private static AcceptedBranch decodeSubmission(Submission submission) {
        GitChange change = GitChange.fromPayload(submission.payload());
        String json =
                submission.payload().data().substring(change.toPayload().data().length());
        try {
            return new AcceptedBranch(
                    submission.spec(),
                    change,
                    json.isEmpty()
                            ? new Analysis(List.of(change.commit()), null, null, GraphEdit.NONE)
                            : MAPPER.readValue(json, Analysis.class));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(
                    "the payload of change " + submission.spec().id() + " is invalid", e);
        }
    }
}
