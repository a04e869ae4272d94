package io.mergeq.worker.simulated;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the result of a simulated build as a pure function of its request. */
public final class BuildModel {
    private static final Comparator<Detection> DETECTION_ORDER =
            Comparator.comparingDouble(Detection::fraction).thenComparing(Detection::target);

    /** A defect or incident that fails a build after {@code fraction} of its duration. An outage has an empty target. */
    private record Detection(
            double fraction,
            String target,
            BuildRequest.@Nullable TreeChange owner,
            @Nullable String partner) {
        Detection(Defect defect, BuildRequest.TreeChange owner) {
            this(defect.detectFraction(), defect.target(), owner, defect.with());
        }
    }

    private BuildModel() {}

    /** Takes each change's ground truth from {@code getSpec}. A mainline check takes only the environment of its one change. */
    public static SimulatedBuild computeBuild(
            BuildRequest request, Function<BuildRequest.TreeChange, SimulationSpec> getSpec) {
        SimulationSpec head = getSpec.apply(request.head());
        SimulationEnvironment environment = head.environment();
        boolean isCheck = request.kind() == BuildKind.MAINLINE_CHECK;
        SimulatedFarm farm = environment.farm();
        List<SimulatedMember> members = SimulatedMember.listMembers(request, getSpec);
        BuildDraws draws = members.get(members.size() - 1).draws();
        double durationS = isCheck && farm != null
                ? farm.mainlineCheckS()
                : SimulatedMember.computeDurationS(members, request.reusedTargets(), farm)
                        * (1 + head.durationVariation() * (2 * draws.duration() - 1));

        BuildReport report = BuildReport.of(BuildResult.PASSED);
        List<Detection> detections = Stream.concat(
                        streamIncidents(request, farm),
                        isCheck ? Stream.empty() : findActiveDefects(request, getSpec).stream())
                .sorted(DETECTION_ORDER)
                .toList();
        List<SimulatedMember> flakyMembers = isCheck
                ? List.of()
                : members.stream()
                        .filter(member ->
                                member.hasFlake() && !request.reusedTargets().contains(member.getFlakeTarget()))
                        .toList();
        List<SimulatedBuild.TimedFailure> failures = List.of();
        boolean hasReports = farm != null && farm.testReports() && environment.maxFailedTargets() > 0;
        if (hasReports && !isCheck) {
            SimulatedTests tests = new SimulatedTests(request.targets(), toDuration(durationS));
            for (Detection detection : detections) {
                if (detection.owner() == null) {
                    tests.addIncident(detection.fraction(), detection.target());
                } else {
                    tests.addFailure(
                            detection.fraction(),
                            detection.target(),
                            BuildDraws.computeDefectTest(getHashId(detection.owner(), getSpec), detection.target()));
                }
            }
            flakyMembers.forEach(member -> tests.addFailure(
                    member.getFlakeFraction(),
                    member.getFlakeTarget(),
                    member.draws().flakeTest()));
            report = tests.createReport();
            failures = tests.listFailures();
            durationS *= tests.getEndFraction();
        } else if (!detections.isEmpty()) {
            report = createFailure(
                    detections.stream().map(Detection::target).takeWhile(target -> !target.isEmpty()), environment);
            durationS *= detections.get(0).fraction();
        } else if (!flakyMembers.isEmpty()) {
            report = createFailure(Stream.of(flakyMembers.get(0).getFlakeTarget()), environment);
            durationS *= flakyMembers.get(0).getFlakeFraction();
        } else if (hasReports) {
            report = new SimulatedTests(request.targets(), toDuration(durationS)).createReport();
        }
        if (report.result() == BuildResult.FAILED && !isCheck && farm != null && farm.hints() != null) {
            HintModel hints = new HintModel(
                    farm.hints(), environment.seed(), request.changes(), change -> getHashId(change, getSpec));
            report = report.withHints(computeHints(hints, request, detections.isEmpty() ? null : detections.get(0)));
        }
        return new SimulatedBuild(report, toDuration(durationS), toDuration(environment.cancelDelayS()), failures);
    }

    /** {@code detection} is null for a flake. */
    private static List<ChangeId> computeHints(HintModel hints, BuildRequest request, @Nullable Detection detection) {
        if (detection == null || detection.owner() == null) {
            return hints.computeHints(hints.getHashId().apply(request.head()) + ":" + request.ordinal(), List.of());
        }
        return hints.computeHints(
                hints.getHashId().apply(detection.owner()),
                Stream.concat(Stream.of(detection.owner().id().value()), Stream.ofNullable(detection.partner()))
                        .toList());
    }

    private static Stream<Detection> streamIncidents(BuildRequest request, @Nullable SimulatedFarm farm) {
        return Stream.ofNullable(farm)
                .flatMap(present -> present.listActiveIncidents(request.fundedAtMs()).stream())
                .filter(incident -> incident.target() == null || buildsTarget(request, incident.target()))
                .map(incident -> new Detection(
                        incident.detectFraction(), Objects.requireNonNullElse(incident.target(), ""), null, null));
    }

    /** Returns the active defects on the build's targets. */
    private static List<Detection> findActiveDefects(
            BuildRequest request, Function<BuildRequest.TreeChange, SimulationSpec> getSpec) {
        List<Detection> defects = new ArrayList<>();
        for (BuildRequest.TreeChange change : request.changes()) {
            for (Defect defect : getSpec.apply(change).defects()) {
                if (buildsTarget(request, defect.target())
                        && isDrawn(defect, change, request, getSpec)
                        && defect.isActiveIn(id -> isInTree(request, new ChangeId(id)))) {
                    defects.add(new Detection(defect, change));
                }
            }
        }
        // A conflict is symmetric: if its change has landed first, it fails the change that it names.
        for (BuildRequest.TreeChange referrer : request.landedReferrers()) {
            for (Defect defect : getSpec.apply(referrer).defects()) {
                if (buildsTarget(request, defect.target())
                        && defect.probability() == null
                        && request.changes().stream()
                                .anyMatch(change -> change.id().value().equals(defect.with()))) {
                    defects.add(new Detection(defect, referrer));
                }
            }
        }

        return defects;
    }

    private static boolean isDrawn(
            Defect defect,
            BuildRequest.TreeChange owner,
            BuildRequest request,
            Function<BuildRequest.TreeChange, SimulationSpec> getSpec) {
        return defect.probability() == null
                || BuildDraws.computeDefectDraw(
                                getSpec.apply(request.head()).environment().seed(),
                                getHashId(request.head(), getSpec),
                                request.ordinal(),
                                getHashId(owner, getSpec))
                        < defect.probability();
    }

    static String getHashId(BuildRequest.TreeChange change, Function<BuildRequest.TreeChange, SimulationSpec> getSpec) {
        return Objects.requireNonNullElse(
                getSpec.apply(change).environment().workloadId(), change.id().value());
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
