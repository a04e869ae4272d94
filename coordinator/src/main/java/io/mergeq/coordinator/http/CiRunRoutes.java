package io.mergeq.coordinator.http;

import io.mergeq.api.CiReleaseRequest;
import io.mergeq.api.CiRunList;
import io.mergeq.api.mapping.CiRunMapper;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.ci.CiReports;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists the runs on the team's CI, and lets an administrator release their slots. */
record CiRunRoutes(QueueAccess access) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CiRunRoutes.class);

    void registerRoutes(ApiRouter router) {
        router.addRead("/v1/ci-runs", this::listRuns, "queue");
        router.addPost("/v1/ci-run-releases", this::releaseRuns, "queue");
    }

    private CiRunList listRuns(ApiCall call) {
        return new CiRunList(access.openQueues(call, Level.READ).stream()
                .flatMap(queue -> queue.service().readCopy((view, submissions) -> listRecords(view)).join().stream()
                        .map(run -> CiRunMapper.mapRun(queue.getName(), run)))
                .sorted(Comparator.comparingLong(CiRunList.CiRun::fundedAtMs))
                .toList());
    }

    /** No id is ever reused, so a delayed or repeated request releases no other run. */
    private CiRunList releaseRuns(ApiCall call) {
        List<QueueAccess.Grant> queues = access.openQueues(call, Level.ADMINISTER);
        Set<String> ids = Set.copyOf(call.readBody(CiReleaseRequest.class).runs());
        List<CiRunList.CiRun> released = new ArrayList<>();
        for (QueueAccess.Grant queue : queues) {
            List<RunRecord> runs = queue.service().readState(CiRunRoutes::listRecords).join().stream()
                    .filter(run -> ids.contains(run.spec().id().toString()))
                    .toList();
            for (RunRecord run : runs) {
                String message = call.getUserName() + " released the run's slot";
                // A rejection means that the run has just ended or been pushed, and the response then omits it.
                if (queue.service().executeCommands(CiReports.createRelease(run, message)).join().stream()
                        .allMatch(Optional::isEmpty)) {
                    LOGGER.warn(
                            "User {} released the slot of run {} on the team's CI",
                            call.getUserName(),
                            run.spec().id());
                    released.add(CiRunMapper.mapRun(queue.getName(), run));
                }
            }
        }
        return new CiRunList(released);
    }

    private static List<RunRecord> listRecords(QueueView queue) {
        return queue.getLedger().listCiRuns().stream().map(Run::getRecord).toList();
    }
}
