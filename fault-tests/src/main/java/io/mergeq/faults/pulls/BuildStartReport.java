package io.mergeq.faults.pulls;

import io.mergeq.api.ApiException;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.client.QueueClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;

/** Compares the funding of builds with the start times in their logs. The workers' clocks must agree with the leader's. */
final class BuildStartReport {
    private BuildStartReport() {}

    /** A slot counts as warm once a build of {@code changes} has started in it. */
    static List<DelayReport.Delay> computeDelays(QueueClient client, Collection<ChangeDetail> changes) {
        List<BuildDetail> builds = changes.stream()
                .flatMap(change -> change.builds().stream())
                .sorted(Comparator.comparingLong(BuildDetail::fundedAtMs))
                .toList();
        Set<String> usedSlots = new HashSet<>();
        List<Long> coldDelaysMs = new ArrayList<>();
        List<Long> warmDelaysMs = new ArrayList<>();
        for (BuildDetail build : builds) {
            Matcher line = BacklogRepository.START_LINE.matcher(readLog(client, build));
            if (line.find()) {
                (usedSlots.add(build.worker() + line.group(2)) ? coldDelaysMs : warmDelaysMs)
                        .add(Long.parseLong(line.group(1)) - build.fundedAtMs());
            }
        }
        return List.of(
                DelayReport.Delay.fromSamples("funding to command: warm slot", warmDelaysMs.stream()),
                DelayReport.Delay.fromSamples("funding to command: first use of a slot", coldDelaysMs.stream()));
    }

    private static String readLog(QueueClient client, BuildDetail build) {
        try {
            return client.getBuildLog(build.id()).text();
        } catch (ApiException e) {
            if (e.getCode().getHttpStatus() != 404) {
                throw e;
            }
            return "";
        }
    }
}
