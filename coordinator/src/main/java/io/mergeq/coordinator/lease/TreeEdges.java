package io.mergeq.coordinator.lease;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.SequenceIndex;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The changes in a build's tree that add a dependency to the target graph of its mainline. */
public record TreeEdges(List<AcceptedBranch> branches) {
    public static TreeEdges findEdges(BuildSpec build, SequenceIndex index, SubmissionView submissions) {
        return new TreeEdges(Stream.concat(
                        build.listMemberIds().stream(), build.assumesLanded().listIds(index).stream())
                .map(id -> AcceptedBranch.fromSubmission(Objects.requireNonNull(submissions.findSubmission(id))))
                .filter(branch -> branch.analysis().graphEdit().addsDependency())
                .toList());
    }

    /**
     * Returns {@code report} without the passes of the targets that may use a new edge. An earlier change at the end of that edge does not
     * list those targets, so the state machine would reuse their passes in a tree that differs in that change.
     */
    public BuildReport removeAffectedPasses(BuildReport report) {
        TestResults results = report.testResults();
        return report.withTestResults(new TestResults(
                results.failedTests(),
                results.passedTargets().stream()
                        .filter(target -> branches.stream()
                                .noneMatch(branch -> branch.spec().affectsTarget(target)))
                        .toList(),
                results.isReusable(),
                results.listsAllFailures(),
                results.commandDigest()));
    }
}
