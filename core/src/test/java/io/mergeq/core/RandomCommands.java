package io.mergeq.core;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Generates commands that mostly fit the queue's state, and are sometimes stale, repeated or invalid. */
final class RandomCommands {
    private static final List<String> TARGETS = List.of("t0", "t0", "t1", "t1", "t2", "t3", "t4", "t5");

    private final SplittableRandom random;
    private final QueueView queue;
    private int changeCount;

    RandomCommands(SplittableRandom random, QueueView queue) {
        this.random = random;
        this.queue = queue;
    }

    Command generateCommand() {
        if (queue.getRulesVersion() >= RulesVersion.V2 && random.nextInt(8) == 0) {
            return generateVersion2Command();
        }
        if (queue.getRulesVersion() >= RulesVersion.V3 && random.nextInt(5) == 0) {
            return generateVersion3Command();
        }
        int draw = random.nextInt(100);
        if (draw < 12) {
            return generateSubmission();
        } else if (draw < 52) {
            return generateFunding();
        } else if (draw < 78) {
            return generateReport();
        } else if (draw < 87) {
            return new Command.FailChange(chooseChange(), null);
        }
        String workerName = "w" + random.nextInt(3);
        SessionId session = new SessionId(workerName + "-" + random.nextInt(2));
        return switch (random.nextInt(13)) {
            case 0, 1 -> new Command.CancelChange(chooseChange(), "admin", random.nextBoolean());
            case 2 -> new Command.PreemptBuild(generateReport().build());
            case 3 -> new Command.SetSessionSuspected(session, random.nextInt(3) == 0);
            case 4 -> new Command.CloseSession(session);
            case 5 -> new Control.SetBudget(random.nextInt(-1, 20), "admin");
            case 6, 7 ->
                random.nextInt(6) == 0
                        ? new Control.PauseLanding("reason", "admin")
                        : new Control.ResumeLanding("admin");
            case 8 -> new Control.SetWorkerDrained(workerName, random.nextInt(3) == 0, "admin");
            case 9 -> new Control.SetChangeUrgent(chooseChange(), random.nextBoolean(), "admin");
            default -> new Command.OpenSession(session, workerName, random.nextInt(7));
        };
    }

    private Command generateVersion2Command() {
        return switch (random.nextInt(28)) {
            case 24, 25, 26, 27 -> new Command.RequirePasses(chooseChange(), random.nextInt(1, 4));
            case 0 -> new Control.PauseLanding("reason", "admin", true);
            case 1, 2, 3, 4, 5, 6 -> new Control.SetChangeUrgent(chooseChange(), random.nextBoolean(), "admin");
            case 7, 8, 9, 10, 11, 12 -> new Command.FundBuild(chooseChange(), BuildKind.HEDGE, List.of());
            default ->
                Command.FundBuild.createProbe(
                        chooseChange(),
                        Stream.generate(this::chooseChange)
                                .limit(random.nextInt(1, 3))
                                .toList());
        };
    }

    private Command generateVersion3Command() {
        AttributionView attribution = queue.getAttribution();
        List<WorkerSession> sessions = queue.getLedger().getSessions();
        WorkerSession session = sessions.isEmpty()
                ? new WorkerSession(new SessionId("w0-0"), "w0", 1, 0, false)
                : chooseElement(sessions);
        List<String> targets = List.of(random.nextBoolean() ? ChangeSpec.ALL_TARGETS : chooseElement(TARGETS));
        BuildId build = new BuildId(Math.max(1, queue.getLastBuildId() - random.nextInt(10)));
        return switch (random.nextInt(24)) {
            case 20, 21, 22, 23 -> new Command.HoldSuspect(chooseChange());
            case 0, 1, 2, 3, 4 ->
                new AttributionCommand.FundCheck(
                        chooseElement(List.copyOf(EnumSet.range(Purpose.BASELINE, Purpose.DIRECT_PUSH))),
                        targets,
                        chooseChange(),
                        session.id(),
                        null);
            case 5 -> new AttributionCommand.FundConfirmation(chooseChange(), session.id(), null);
            case 6 ->
                new AttributionCommand.DiscardBuilds(
                        chooseChange(), List.of(build, generateReport().build()));
            case 7 ->
                new AttributionCommand.QuarantineWorker(session.workerName(), build, targets, chooseChange(), null);
            case 8, 9 -> new AttributionCommand.ReinstateWorker(session.workerName());
            case 10 -> new AttributionCommand.SetOutage(random.nextInt(3) == 0 ? new Outage(0, build, false) : null);
            case 11, 12 ->
                new AttributionCommand.DeclareMainlineFault(
                        attribution.getFailedChecks().isEmpty()
                                ? build
                                : chooseElement(attribution.getFailedChecks())
                                        .check()
                                        .build(),
                        random.nextBoolean());
            case 13, 14 -> new AttributionCommand.HoldForMainline(chooseChange());
            case 15, 16 ->
                new AttributionCommand.VerifyMainline(
                        attribution.getPassedChecks().isEmpty()
                                ? build
                                : chooseElement(attribution.getPassedChecks()).build());
            default -> generateReview(chooseChange());
        };
    }

    private Command generateReview(ChangeId id) {
        PendingChange change = queue.findPendingChange(id);
        if (queue.findLegacyFailureView() != null || change == null) {
            return new AttributionCommand.ReviewFailure(id);
        }
        List<BuildId> checks = queue.getAttribution().listPassedChecks(change).stream()
                .filter(unused -> random.nextBoolean())
                .map(AttributionCheck::build)
                .toList();
        Command decision = TestLeader.findCommand(queue, change);
        return decision == null || !change.isFailureDeferred()
                ? new AttributionCommand.RetainChecks(id, checks)
                : decision;
    }

    private Command generateSubmission() {
        boolean repeated = random.nextInt(20) < queue.getPendingChanges().size();
        String id = repeated ? chooseChange().value() : "c" + changeCount++;
        String parent = random.nextInt(4) == 0 ? chooseChange().value() : null;
        String secondTarget = random.nextInt(30) == 0 ? ChangeSpec.ALL_TARGETS : chooseElement(TARGETS);
        return TestQueue.createSubmission(id, parent, chooseElement(TARGETS), secondTarget);
    }

    private Command generateFunding() {
        BuildKind kind = random.nextBoolean() ? BuildKind.SPECULATIVE : chooseElement(List.of(BuildKind.values()));
        List<ChangeId> excluded = Stream.generate(this::chooseChange)
                .limit(kind == BuildKind.PROBE ? 0 : random.nextInt(4))
                .toList();
        return new Command.FundBuild(chooseChange(), kind, excluded);
    }

    private Command.FinishBuild generateReport() {
        BuildResult result = random.nextBoolean()
                ? chooseElement(List.of(BuildResult.PASSED, BuildResult.FAILED))
                : chooseElement(List.of(BuildResult.values()));
        List<String> failedTargets = Stream.generate(() -> chooseElement(TARGETS))
                .limit(result == BuildResult.FAILED ? random.nextInt(3) : 0)
                .toList();
        BuildReport report = new BuildReport(result, failedTargets, "");
        Collection<Build> builds = queue.getLedger().getChargedBuilds();
        if (builds.isEmpty() || random.nextInt(10) == 0) {
            return new Command.FinishBuild(new BuildId(random.nextInt(100)), new SessionId("w0-0"), report);
        }
        BuildSpec build = chooseElement(builds).getSpec();
        return new Command.FinishBuild(build.id(), build.session(), report);
    }

    private ChangeId chooseChange() {
        return queue.getPendingChanges().isEmpty() || random.nextInt(10) == 0
                ? new ChangeId("c" + random.nextInt(changeCount + 1))
                : chooseElement(queue.getPendingChanges()).getId();
    }

    private <T> T chooseElement(Collection<T> elements) {
        return List.copyOf(elements).get(random.nextInt(elements.size()));
    }
}
