package io.mergeq.api.mapping;

import io.mergeq.api.CiRunList;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiStart;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.RunSpec;
import java.util.List;
import java.util.stream.IntStream;

/** Describes the runs on the team's CI. */
public final class CiRunMapper {
    private CiRunMapper() {}

    public static CiRunList.CiRun mapRun(QueueName queue, RunRecord run) {
        RunSpec spec = run.spec();
        CiBranch branch = run.ciBranch();
        CiStart start = run.ciStart();
        List<String> checks = branch == null ? List.of() : branch.checks();
        return new CiRunList.CiRun(
                spec.id().toString(),
                queue.value(),
                spec.isAdopted() ? null : spec.build().toString(),
                spec.kind() == BuildKind.MAINLINE_CHECK ? null : spec.head().value(),
                run.cancelReason() != null,
                branch == null ? null : branch.formatName(),
                branch == null ? null : branch.commit(),
                run.url(),
                spec.startedAtMs(),
                start == null ? null : start.atMs(),
                IntStream.range(0, checks.size())
                        .mapToObj(index -> new CiRunList.CiCheck(
                                checks.get(index),
                                index < run.ciCheckStates().size()
                                        ? run.ciCheckStates().get(index)
                                        : "unreported"))
                        .toList());
    }
}
