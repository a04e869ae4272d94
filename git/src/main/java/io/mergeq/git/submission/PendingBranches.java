package io.mergeq.git.submission;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.targets.TargetImpact;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This coordinator's index of the undecided changes. A read applies only the edits since the previous one. Thread-safe. */
final class PendingBranches {
    private final SubmissionQueue queue;
    private final Map<ChangeId, Submission> submissions = new HashMap<>();
    private final Map<ChangeId, TargetImpact> impacts = new LinkedHashMap<>();

    /** The keys are branch names and commit ids. */
    private final SetMultimap<String, ChangeId> idsByKey = HashMultimap.create();

    private volatile SubmissionLog.@Nullable Read latestRead;

    /** The queue at one time. It is valid only during the call of the reader that receives it. */
    final class View {
        SubmissionLog.Read getState() {
            return Objects.requireNonNull(latestRead);
        }

        Optional<Submission> findSubmission(ChangeId id) {
            return Optional.ofNullable(submissions.get(id));
        }

        Optional<ChangeId> findChangeOfBranch(String name) {
            return idsByKey.get(name).stream().findFirst();
        }

        Map<ChangeId, TargetImpact> getImpacts() {
            return Collections.unmodifiableMap(impacts);
        }

        /**
         * Returns {@code baseId} and the changes that have the name or a commit of {@code branch}, with their pending ancestors, and
         * the changes that share a commit with the pending change of that name.
         */
        Collection<AcceptedBranch> findRelatedChanges(FetchedBranch branch, @Nullable ChangeId baseId) {
            Map<ChangeId, AcceptedBranch> related = new LinkedHashMap<>();
            Stream<String> previousCommits = findChangeOfBranch(branch.name()).flatMap(this::findSubmission).stream()
                    .flatMap(previous -> AcceptedBranch.fromSubmission(previous).analysis().ownCommits().stream());
            for (ChangeId id : Stream.concat(
                            Stream.concat(branch.listKeys().stream(), previousCommits)
                                    .flatMap(key -> idsByKey.get(key).stream()),
                            Stream.ofNullable(baseId))
                    .toList()) {
                for (Submission member = submissions.get(id);
                        member != null && !related.containsKey(member.spec().id());
                        member = submissions.get(member.spec().parent())) {
                    related.put(member.spec().id(), AcceptedBranch.fromSubmission(member));
                }
            }
            return related.values();
        }
    }

    PendingBranches(SubmissionQueue queue) {
        this.queue = queue;
    }

    /** Runs {@code reader} on a state that has every command that committed before this call. */
    <T> T readQueue(Function<View, T> reader) {
        while (true) {
            SubmissionLog.Read known = latestRead;
            SubmissionLog.Read read = queue.readSubmissionLog(known == null ? null : known.lastEntry());
            synchronized (this) {
                if (applyRead(read)) {
                    return reader.apply(new View());
                }
            }
        }
    }

    /** Returns false if {@code read} continues a log that another thread has replaced. */
    private boolean applyRead(SubmissionLog.Read read) {
        SubmissionLog.Read current = latestRead;
        if (current != null && current.lastEntry().sharesLog(read.lastEntry())) {
            if (read.lastEntry().precedes(current.lastEntry())) {
                return true;
            }
            current.lastEntry().replayUntil(read.lastEntry(), this::replaceChange);
        } else if (read.submissions() == null) {
            return false;
        } else {
            List.copyOf(submissions.keySet()).forEach(id -> replaceChange(id, null));
            read.submissions()
                    .forEach(submission -> replaceChange(submission.spec().id(), submission));
        }
        latestRead = read;
        return true;
    }

    private void replaceChange(ChangeId id, @Nullable Submission submission) {
        Submission old = submissions.remove(id);
        if (old != null) {
            impacts.remove(id);
            streamKeys(AcceptedBranch.fromSubmission(old)).forEach(key -> idsByKey.remove(key, id));
        }
        if (submission != null) {
            AcceptedBranch branch = AcceptedBranch.fromSubmission(submission);
            submissions.put(id, submission);
            impacts.put(id, branch.getImpact());
            streamKeys(branch).forEach(key -> idsByKey.put(key, id));
        }
    }

    private static Stream<String> streamKeys(AcceptedBranch branch) {
        return Stream.concat(Stream.of(branch.change().branch()), branch.analysis().ownCommits().stream());
    }
}
