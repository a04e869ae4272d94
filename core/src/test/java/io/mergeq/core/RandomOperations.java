package io.mergeq.core;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.FailureDecision;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.Containers;
import io.mergeq.core.state.GroupLedger;
import io.mergeq.core.state.MatchingFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.RequeuedChanges;
import io.mergeq.core.state.VerdictRules;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Generates every kind of command for one queue, so that holds, moves, containers, groups and jobs interact in a short run. */
final class RandomOperations {
    private static final int MAX_CHANGE_COUNT = 10;
    private static final List<String> TARGETS = List.of("t0", "t0", "t1", "t1", "t2", "t3");
    private static final List<String> LABELS = List.of("linux");

    private final SplittableRandom random;
    private final QueueView queue;
    private final RandomCommands basicCommands;
    private final boolean usesJobs;
    private int idCount;

    RandomOperations(SplittableRandom random, QueueView queue) {
        this.random = random;
        this.queue = queue;
        this.basicCommands = new RandomCommands(random, queue);
        this.usesJobs = random.nextInt(3) == 0;
    }

    static Command createSession(String name) {
        return new Command.OpenSession(new SessionId(name), name, 6, 0, LABELS);
    }

    Command generateCommand() {
        int draw = random.nextInt(100);
        if (draw < 10 || queue.countPendingAndHeldChanges() == 0) {
            return queue.countPendingAndHeldChanges() < MAX_CHANGE_COUNT
                    ? generateSubmission()
                    : new Command.CancelChange(chooseChange().getId(), "admin", true);
        } else if (draw < 30) {
            return generateFunding();
        } else if (draw < 54) {
            return generateReport();
        } else if (draw < 64) {
            return generateDecision(chooseChange());
        } else if (draw < 72) {
            return generateHealthCommand();
        } else if (draw < 78) {
            return generateControl();
        } else if (draw < 86 || queue.getMainline().getCommit() == null) {
            return basicCommands.generateCommand();
        }
        return queue.getMainline().getIntent() != null ? generateIntentCommand() : generateMainlineCommand();
    }

    Command generateDirectPush() {
        String oldCommit = queue.getMainline().getCommit();
        List<PendingChange> landedChanges = chooseChanges(random.nextInt(5) / 4);
        TargetSet targets = TargetSet.of(oldCommit == null ? List.of() : chooseTargets());
        landedChanges.forEach(change -> targets.addAll(change.getSpec().targets()));
        MainlineUpdate update = new MainlineUpdate(
                oldCommit,
                createId(),
                random.nextInt(3) == 0,
                targets.toList(),
                random.nextInt(8) == 0,
                createMembers(landedChanges.stream(), null),
                listIds(chooseChanges(random.nextInt(5) / 4)));
        return new MainlineCommand.UpdateMainline(update, queue.getNextSequence(), true);
    }

    /** Returns the intent of a group, of a requeued change, or of all changes that can land. It may have no members. */
    Command generateIntent() {
        List<LandingIntent.Member> members =
                createMembers(VerdictRules.findLandableChanges(queue, random.nextInt(1, 5)).stream(), null);
        for (PendingChange change : RequeuedChanges.listChanges(queue)) {
            if (RequeuedChanges.canLandFirst(change) && random.nextInt(4) == 0) {
                members = createMembers(Stream.of(change), null);
            }
        }
        for (Build group : queue.getGroups().getGroups()) {
            if (queue.getGroups().canLandAfter(group, Set.of())) {
                members = createMembers(GroupLedger.listPendingMembers(group).stream(), group.getId());
            }
        }
        return new MainlineCommand.BeginLanding(
                new LandingIntent("intent", queue.getMainline().getCommit(), "", 0, members));
    }

    private Command generateSubmission() {
        List<PendingChange> related = chooseChanges(1);
        PendingChange other = related.isEmpty() ? null : related.get(0);
        int draw = other == null ? 0 : random.nextInt(8);
        List<String> targets = draw >= 6 ? other.getSpec().targets() : chooseTargets();
        Submission submission = ((Command.SubmitChange) TestQueue.createSubmission(
                        createId(), draw == 5 ? other.toString() : null, targets.toArray(String[]::new)))
                .submission();
        if (draw < 6 || queue.getMainline().getCommit() == null) {
            return new Command.SubmitChange(submission);
        }
        boolean isContained = draw == 6;
        List<ChangeId> containedIds = listIds(queue.getPendingAndHeldChanges().stream()
                .filter(change -> !isContained
                        && (Containers.isHeldFor(change, other.getId())
                                || change.getHoldHistory().separableContainers().contains(other.getId())))
                .toList());
        List<ChangeId> containerIds = isContained ? List.of(other.getId()) : List.of();
        return new Command.SubmitBranch(new BranchSubmission(
                submission,
                queue.getNextSequence(),
                queue.getMainline().getCommit(),
                Long.MAX_VALUE,
                isContained ? null : other.getId(),
                true,
                null,
                List.of(),
                containerIds,
                containedIds,
                random.nextBoolean() ? List.of() : isContained ? containerIds : containedIds));
    }

    private Command generateFunding() {
        PendingChange head = chooseChange();
        int draw = random.nextInt(10);
        if (draw < 3 && queue.getRulesVersion() >= RulesVersion.V5) {
            return new Command.FundGroup(
                    listIds(chooseChanges(3)),
                    draw == 0 ? BuildKind.PROBE : BuildKind.SPECULATIVE,
                    List.of(),
                    List.of());
        }
        List<PendingChange> omitted = head.getDependencies().stream()
                .filter(unused -> random.nextInt(3) == 0)
                .toList();
        return new Command.FundBuild(head.getId(), BuildKind.SPECULATIVE, listIds(omitted));
    }

    private Command generateReport() {
        if (queue.getLedger().getRuns().isEmpty()) {
            return generateFunding();
        }
        RunSpec run = chooseElement(queue.getLedger().getRuns()).getSpec();
        BuildReport report = switch (random.nextInt(run.kind() == BuildKind.MAINLINE_CHECK ? 14 : 20)) {
            case 0 -> BuildReport.of(BuildResult.LOST);
            case 1 -> random.nextBoolean() ? BuildReport.WORKER_SHUTDOWN : BuildReport.SESSION_END;
            case 2 -> BuildReport.createTimeout(List.of(), "1h");
            case 3 -> BuildReport.of(BuildResult.FAILED).withAddedDependencies(chooseTargets());
            case 4, 5, 6 -> new BuildReport(BuildResult.FAILED, List.of(chooseElement(TARGETS)), "");
            case 14 ->
                new BuildReport(
                        BuildResult.FAILED,
                        List.of(),
                        "",
                        new MergeFailure(
                                random.nextBoolean()
                                        ? run.head()
                                        : chooseChange().getId(),
                                FailureReason.MERGE_CONFLICT));
            default -> BuildReport.of(BuildResult.PASSED);
        };
        return createReport(run, report);
    }

    static Command createReport(RunSpec run, BuildReport report) {
        return run.hasSession()
                ? new Command.FinishBuild(run.id(), run.session(), report)
                : new Command.FinishCiRun(run.id(), report);
    }

    private Command generateDecision(PendingChange change) {
        ChangeId id = change.getId();
        if (change.getHoldReason() != null) {
            return new AttributionCommand.RetryHeldChange(id);
        } else if (VerdictRules.isCheckDue(change)) {
            return new AttributionCommand.DecideOvertaking(id, random.nextBoolean());
        } else if (!change.isFailureDeferred()) {
            return new Command.FailChange(id, null);
        } else if (random.nextInt(3) == 0) {
            return new AttributionCommand.FundConfirmation(
                    id, chooseSession(), chooseJob(), listIds(chooseChanges(random.nextInt(2))));
        } else if (queue.getRulesVersion() < RulesVersion.V5) {
            return new AttributionCommand.ReviewFailure(id);
        }
        List<MatchingFailure> failures = VerdictRules.findMatchingFailures(change);
        FailureDecision decision = switch (random.nextInt(5)) {
            case 0 -> new FailureDecision.HoldForSlowdown();
            case 1, 2 -> new FailureDecision.AwaitPrerequisites(listIds(queue.listDisplacedPredecessors(change)));
            case 3 -> new FailureDecision.Resume();
            default ->
                failures.isEmpty()
                        ? new FailureDecision.ApplyRejection()
                        : new FailureDecision.Confirm(failures.get(0).build().getId(), List.of(), List.of(), null);
        };
        return new AttributionCommand.DecideFailure(id, decision);
    }

    private Command generateHealthCommand() {
        AttributionView attribution = queue.getAttribution();
        int draw = random.nextInt(10);
        if (draw < 3 && !attribution.getFailedChecks().isEmpty()) {
            return new AttributionCommand.DeclareMainlineFault(
                    chooseElement(attribution.getFailedChecks()).check().build(), random.nextInt(4) > 0);
        } else if (draw < 6 && attribution.getMainlineFault() != null) {
            return draw == 0
                    ? new AttributionCommand.ShortenReturns()
                    : new AttributionCommand.HoldForMainline(chooseChange().getId());
        } else if (draw < 7 && !attribution.getPassedChecks().isEmpty()) {
            return new AttributionCommand.VerifyMainline(
                    chooseElement(attribution.getPassedChecks()).build());
        }
        return new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.BASELINE,
                chooseTargets(),
                chooseChange().getId(),
                chooseSession(),
                random.nextBoolean() ? null : chooseJob());
    }

    private Command generateControl() {
        ChangeId id = chooseChange().getId();
        return switch (random.nextInt(23)) {
            case 16, 17 -> new Control.QuarantineTest("test", queue.getTimeMs() + random.nextInt(1, 100), "", "admin");
            case 18 -> new Control.EndTestQuarantine("test", "admin");
            case 19 -> new Command.AdvanceTime();
            case 20, 21, 22 ->
                new AttributionCommand.FundConfirmation(id, chooseSession(), null, List.of(), /* isHedge= */ true);
            case 0 -> new Control.RequireConfirmation("admin");
            case 1, 2, 3, 4 -> new Control.ConfirmChanges(listIds(chooseChanges(random.nextInt(20))), "admin");
            case 5, 6 -> new Command.HoldSuspect(id);
            case 7 -> new AttributionCommand.ShortenReturns();
            case 13 -> new Command.HoldChanges(listIds(chooseChanges(3)), HoldReason.UNVERIFIED);
            case 14 -> new Command.ReleaseChanges(listIds(chooseChanges(20)));
            case 8 -> new Command.CloseSession(chooseSession(), Command.CloseSession.SHUTDOWN);
            case 9, 10 ->
                queue.getLedger().getSessions().size() < 4 ? createSession(createId()) : new Command.AdvanceTime();
            case 11 -> new Control.SetBudget(random.nextInt(6, 20), "admin");
            case 12 -> new AttributionCommand.SetOutage(null);
            default -> new Control.SetChangeUrgent(id, random.nextBoolean(), "admin");
        };
    }

    private Command generateIntentCommand() {
        return switch (random.nextInt(8)) {
            case 0 -> new MainlineCommand.AbandonLanding("intent", "refused");
            case 1 ->
                new MainlineCommand.RebaseChange(
                        chooseChange().getId(), "intent", new Payload("test/1", createId(), List.of()));
            default -> new MainlineCommand.CompleteLanding("intent");
        };
    }

    private Command generateMainlineCommand() {
        String commit = queue.getMainline().getCommit();
        ChangeId id = chooseChange().getId();
        List<PendingChange> landable = VerdictRules.findLandableChanges(queue, 1);
        int draw = random.nextInt(24);
        if (draw < 4 && !landable.isEmpty()) {
            return new MainlineCommand.RequeueChange(landable.get(0).getId(), commit);
        } else if (usesJobs && draw < 6) {
            return new MainlineCommand.RequireJobs(commit, generateJobs());
        }
        return switch (draw) {
            case 6, 7 -> generateDirectPush();
            case 8 -> new MainlineCommand.RejectChange(id, commit, FailureReason.PUSH_REJECTED, "");
            case 9 ->
                random.nextBoolean()
                        ? new MainlineCommand.WidenTargets(id, commit)
                        : new MainlineCommand.InvalidateBuilds(id, commit);
            case 10 -> new MainlineCommand.SetMissingCommits(listIds(chooseChanges(random.nextInt(2))));
            case 11 -> new MainlineCommand.SeparateChange(id, "");
            default -> generateIntent();
        };
    }

    private List<RequiredJob> generateJobs() {
        List<String> checks = queue.getRulesVersion() >= RulesVersion.V5 ? List.of("check") : List.of();
        return Stream.of(
                        new RequiredJob("first", "true", LABELS, List.of("t0")),
                        new RequiredJob("second", "true", LABELS, List.of("t1")),
                        new RequiredJob("third", "true", List.of(), List.of("t0", "t2"), checks))
                .filter(unused -> random.nextInt(3) > 0)
                .toList();
    }

    private String chooseJob() {
        List<RequiredJob> jobs = queue.getLedger().getJobs().getRequiredJobs();
        return jobs.isEmpty() ? null : chooseElement(jobs).name();
    }

    private SessionId chooseSession() {
        List<WorkerSession> sessions = queue.getLedger().getSessions();
        return sessions.isEmpty() || random.nextInt(8) == 0
                ? SessionId.NONE
                : chooseElement(sessions).id();
    }

    private List<String> chooseTargets() {
        return random.nextInt(20) == 0
                ? List.of(ChangeSpec.ALL_TARGETS)
                : Stream.generate(() -> chooseElement(TARGETS))
                        .limit(random.nextInt(1, 3))
                        .toList();
    }

    private PendingChange chooseChange() {
        return chooseElement(queue.getPendingAndHeldChanges());
    }

    private List<PendingChange> chooseChanges(int maxCount) {
        return Stream.generate(this::chooseChange)
                .limit(queue.countPendingAndHeldChanges() == 0 ? 0 : maxCount)
                .distinct()
                .toList();
    }

    private <T> T chooseElement(Collection<T> elements) {
        return List.copyOf(elements).get(random.nextInt(elements.size()));
    }

    private String createId() {
        return "id" + idCount++;
    }

    private static List<LandingIntent.Member> createMembers(Stream<PendingChange> changes, BuildId group) {
        return changes.map(change -> new LandingIntent.Member(change.getId(), "commit-" + change, group))
                .toList();
    }

    static List<ChangeId> listIds(Collection<PendingChange> changes) {
        return changes.stream().map(PendingChange::getId).toList();
    }
}
