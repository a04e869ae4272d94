package io.mergeq.worker.simulated;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** Computes the result of a simulated build as a pure function of its request. */
public final class BuildModel {
    private static final Comparator<Defect> DETECTION_ORDER =
            Comparator.comparingDouble(Defect::detectFraction).thenComparing(Defect::target);

    private BuildModel() {}

    /** Takes each change's ground truth from {@code getSpec}. */
    public static SimulatedBuild computeBuild(
            BuildRequest request, Function<BuildRequest.TreeChange, SimulationSpec> getSpec) {
        SimulationSpec head = getSpec.apply(request.head());
        SimulationEnvironment environment = head.environment();
        String hashId = Objects.requireNonNullElse(
                environment.workloadId(), request.head().id().value());
        BuildDraws draws = BuildDraws.computeDraws(environment.seed(), hashId, request.ordinal());
        double durationS = head.durationS() * (1 + head.durationVariation() * (2 * draws.duration() - 1));

        BuildReport report = BuildReport.of(BuildResult.PASSED);
        List<Defect> defects = findDetectedDefects(request, getSpec);
        if (!defects.isEmpty()) {
            report = createFailure(defects.stream().map(Defect::target), environment);
            durationS *= defects.get(0).detectFraction();
        } else if (draws.flake() < head.flakeProbability()) {
            List<String> targets = environment.targetOrder().isEmpty() ? request.targets() : environment.targetOrder();
            String drawnTarget = targets.get((int) (draws.flakeTarget() % targets.size()));
            report = createFailure(Stream.of(Objects.requireNonNullElse(head.flakeTarget(), drawnTarget)), environment);
            durationS *= head.minFlakeFraction() + (1 - head.minFlakeFraction()) * draws.flakeTime();
        }
        return new SimulatedBuild(report, toDuration(durationS), toDuration(environment.cancelDelayS()));
    }

    /** Returns the active defects on the head's targets, in the order in which the build detects them. */
    private static List<Defect> findDetectedDefects(
            BuildRequest request, Function<BuildRequest.TreeChange, SimulationSpec> getSpec) {
        List<Defect> defects = new ArrayList<>();
        for (BuildRequest.TreeChange change : request.changes()) {
            for (Defect defect : getSpec.apply(change).defects()) {
                if (buildsTarget(request, defect.target())
                        && defect.isActiveIn(id -> isInTree(request, new ChangeId(id)))) {
                    defects.add(defect);
                }
            }
        }
        // A conflict is symmetric: if its change has landed first, it fails the change that it names.
        for (BuildRequest.TreeChange referrer : request.landedReferrers()) {
            for (Defect defect : getSpec.apply(referrer).defects()) {
                if (buildsTarget(request, defect.target())
                        && request.changes().stream()
                                .anyMatch(change -> change.id().value().equals(defect.with()))) {
                    defects.add(defect);
                }
            }
        }
        defects.sort(DETECTION_ORDER);
        return defects;
    }

    private static boolean buildsTarget(BuildRequest request, String target) {
        return request.targets().contains(target)
                || request.targets().contains(ChangeSpec.ALL_TARGETS)
                || target.equals(ChangeSpec.ALL_TARGETS);
    }

    private static boolean isInTree(BuildRequest request, ChangeId id) {
        return request.landedReferences().contains(id)
                || request.changes().stream().anyMatch(change -> change.id().equals(id));
    }

    private static BuildReport createFailure(Stream<String> targets, SimulationEnvironment environment) {
        return new BuildReport(
                BuildResult.FAILED,
                targets.distinct().limit(environment.maxFailedTargets()).toList(),
                "");
    }

    private static Duration toDuration(double seconds) {
        return Duration.ofNanos(Math.round(seconds * 1e9));
    }
}
