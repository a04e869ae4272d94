package io.mergeq.coordinator.shadow;

import com.google.common.math.Quantiles;
import io.mergeq.api.ShadowReport;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.reporting.ChangeMapper;
import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.submission.MainlineMerge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the report from the queue's history, so every coordinator has the same one. */
public record ShadowReporter(QueueService service) {
    private static final int MAX_CHANGE_COUNT = 5_000;

    /** @param outcome that of the latest attempt; null while it is pending */
    private record Row(
            MainlineMerge merge,
            ChangeSpec spec,
            long mergedAtMs,
            @Nullable ChangeOutcome outcome) {}

    private record Pending(@Nullable String mainlineCommit, List<Row> rows) {}

    public ShadowReport computeReport() {
        Pending pending = service.readCopy(ShadowReporter::readPendingRows).join();
        Map<String, Row> rowsByCommit = new LinkedHashMap<>();
        // A later attempt replaces an earlier one. A change may have become final since it was read as pending.
        Stream.concat(streamFinalRows(), pending.rows().stream())
                .forEachOrdered(row -> rowsByCommit.put(row.merge().commit(), row));
        List<Row> rows = rowsByCommit.values().stream()
                .map(this::addFirstAcceptance)
                .sorted(Comparator.comparingLong(Row::mergedAtMs))
                .toList();

        // A verdict can be replaced until the queue's mainline has passed its merge.
        Set<String> undecidedBases =
                new HashSet<>(Stream.ofNullable(pending.mainlineCommit()).toList());
        TargetMaximums landTimes = new TargetMaximums();
        List<ShadowReport.Merge> merges = new ArrayList<>();
        for (Row row : rows) {
            ChangeOutcome outcome = undecidedBases.contains(row.merge().baseCommit()) ? null : row.outcome();
            if (outcome == null) {
                undecidedBases.add(row.merge().commit());
            }
            merges.add(describeRow(row, outcome, landTimes));
        }
        return new ShadowReport(merges, computeDelay(merges));
    }

    private static Pending readPendingRows(QueueView queue, SubmissionView submissions) {
        return new Pending(
                queue.getMainline().getCommit(),
                queue.getPendingAndHeldChanges().stream()
                        .flatMap(change -> Stream.ofNullable(submissions.findSubmission(change.getId()))
                                .flatMap(submission -> MainlineMerge.fromSubmission(submission).stream())
                                .map(merge -> new Row(merge, change.getSpec(), change.getAcceptedAtMs(), null)))
                        .toList());
    }

    private Stream<Row> streamFinalRows() {
        return service.getHistory().getRecentOutcomes(MAX_CHANGE_COUNT).stream()
                .flatMap(outcome -> Stream.ofNullable(
                                service.getHistory().findChange(outcome.spec().id()))
                        .flatMap(change -> MainlineMerge.fromSubmission(change.toSubmission()).stream())
                        .map(merge -> new Row(merge, outcome.spec(), outcome.acceptedAtMs(), outcome)));
    }

    private Row addFirstAcceptance(Row row) {
        ChangeId firstId = MainlineMerge.createId(row.merge().commit(), 1);
        FinalChange first =
                firstId.equals(row.spec().id()) ? null : service.getHistory().findChange(firstId);
        return first == null
                ? row
                : new Row(row.merge(), row.spec(), first.outcome().acceptedAtMs(), row.outcome());
    }

    private static ShadowReport.Merge describeRow(Row row, @Nullable ChangeOutcome outcome, TargetMaximums landTimes) {
        ShadowReport.Outcome result = outcome == null ? ShadowReport.Outcome.PENDING : ShadowReport.Outcome.NOT_JUDGED;
        Long decidedAtMs = null;
        Optional<Long> passedAtMs = Optional.ofNullable(outcome).flatMap(ShadowReporter::findPassTimeMs);
        if (passedAtMs.isPresent()) {
            // Here it has waited for all earlier merges, but a live queue waits only for those that share a target.
            result = ShadowReport.Outcome.WOULD_LAND;
            decidedAtMs = Math.max(passedAtMs.get(), landTimes.getMaximum(row.spec()));
            landTimes.recordValue(row.spec(), decidedAtMs);
        } else if (outcome != null
                && outcome.verdict() instanceof Verdict.Failed failed
                && failed.reason() != FailureReason.EMPTY_DIFF) {
            result = ShadowReport.Outcome.WOULD_REJECT;
            decidedAtMs = outcome.resolvedAtMs();
        }
        PullRequestOrigin origin = row.merge().pullRequest();
        return new ShadowReport.Merge(
                row.spec().id().value(),
                row.merge().commit(),
                row.spec().title(),
                origin == null ? null : origin.number(),
                origin == null ? null : origin.url(),
                result,
                row.mergedAtMs(),
                decidedAtMs,
                outcome == null ? null : ChangeMapper.toVerdictDetail(outcome.verdict()));
    }

    private static Optional<Long> findPassTimeMs(ChangeOutcome outcome) {
        return outcome.builds().stream()
                .filter(build -> outcome.verdict() instanceof Verdict.Landed landed
                        && build.spec().id().equals(landed.build()))
                .flatMap(build -> Stream.ofNullable(build.completion()))
                .map(BuildCompletion::finishedAtMs)
                .findFirst();
    }

    private static ShadowReport.@Nullable Delay computeDelay(List<ShadowReport.Merge> merges) {
        List<Long> delaysMs = merges.stream()
                .filter(merge -> merge.outcome() == ShadowReport.Outcome.WOULD_LAND)
                .map(merge -> Objects.requireNonNull(merge.decidedAtMs()) - merge.mergedAtMs())
                .toList();
        return delaysMs.isEmpty()
                ? null
                : new ShadowReport.Delay(
                        Math.round(Quantiles.median().compute(delaysMs)),
                        Math.round(Quantiles.percentiles().index(90).compute(delaysMs)),
                        Collections.max(delaysMs));
    }
}
