package io.mergeq.core.builds;

import static io.mergeq.core.command.CommandRejectedException.requireCondition;
import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.TestQuarantine;
import io.mergeq.core.model.TestQuarantines;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends the quarantines of tests. After an end, no change lands from a pass in which that test may have failed. Otherwise the
 * change could break the test after a check of the mainline, and its dependents would be failed for it.
 *
 * <p>An end also voids the reusable passes of that time, because a failed build does not list the failed tests of its passed targets.
 */
@Internal
public final class TestQuarantineManager {
    private final QueueState state;
    private final BuildManager builds;

    TestQuarantineManager(QueueState state, BuildManager builds) {
        this.state = state;
        this.builds = builds;
    }

    public void quarantineTest(Control.QuarantineTest command) throws CommandRejectedException {
        requireCondition(
                command.untilMs() > state.getTimeMs(),
                INVALID_ARGUMENT,
                () -> "until_ms must be after the cluster's time " + state.getTimeMs() + ", got " + command.untilMs());
        TestQuarantine previous = findActiveQuarantine(command.test());
        // The list of a funded build never changes, so other targets need another entry.
        boolean continuesPrevious = previous != null && previous.targets().equals(command.targets());
        TestQuarantine added = new TestQuarantine(
                command.test(),
                command.reason(),
                command.actor(),
                command.untilMs(),
                previous != null && continuesPrevious ? previous.firstBuild() : new BuildId(state.cluster.nextBuildId),
                null,
                command.targets());
        checkLimits(Stream.concat(
                        getQuarantines().streamActive().filter(entry -> !entry.equals(previous)), Stream.of(added))
                .toList());
        if (previous != null && !continuesPrevious) {
            endQuarantines(List.of(previous));
        }
        List<TestQuarantine> entries = listNeededEntries();
        entries.remove(previous);
        entries.add(added);
        state.controls = state.controls.withTestQuarantines(new TestQuarantines(entries));
    }

    private static void checkLimits(List<TestQuarantine> entries) throws CommandRejectedException {
        int count = entries.size();
        int characterCount =
                entries.stream().mapToInt(entry -> entry.test().length()).sum();
        requireCondition(
                count <= TestQuarantines.MAX_ACTIVE_COUNT
                        && characterCount <= TestQuarantines.MAX_ACTIVE_NAME_CHARACTERS,
                INVALID_ARGUMENT,
                () -> "a queue may quarantine " + TestQuarantines.MAX_ACTIVE_COUNT + " tests with names of "
                        + TestQuarantines.MAX_ACTIVE_NAME_CHARACTERS + " characters in total, got " + count + " with "
                        + characterCount
                        + " characters; end another quarantine first");
        long pairCharacterCount = entries.stream()
                .flatMap(entry -> entry.targets().stream().map(target -> target + entry.test()))
                .mapToLong(String::length)
                .sum();
        requireCondition(
                pairCharacterCount <= TestQuarantines.MAX_ACTIVE_PAIR_CHARACTERS,
                INVALID_ARGUMENT,
                () -> "a queue's pairs of a quarantined test and its target may have "
                        + TestQuarantines.MAX_ACTIVE_PAIR_CHARACTERS + " characters in total, got " + pairCharacterCount
                        + "; end another quarantine first, or name fewer targets");
    }

    public void endQuarantine(String test) throws CommandRejectedException {
        TestQuarantine quarantine = findActiveQuarantine(test);
        if (quarantine == null) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT, "test " + test + " is not quarantined in queue " + state.getName());
        }
        endQuarantines(List.of(quarantine));
    }

    public void endExpiredQuarantines() {
        List<TestQuarantine> expired = getQuarantines().listExpired(state.getTimeMs());
        if (!expired.isEmpty()) {
            expired.forEach(entry -> state.events.add(new QueueEvent.ControlApplied(
                    new Control.EndTestQuarantine(entry.test(), Control.EndTestQuarantine.EXPIRY_ACTOR))));
            endQuarantines(expired);
        }
    }

    /** The push of an open intent cannot be stopped, so this must be repeated for the members of one that is abandoned. */
    public void invalidateIfPassIsVoid(PendingChange change) {
        if (!state.mainline.isLanding(change.getId())
                && Stream.concat(change.conclusiveBuilds.stream(), change.groups.stream())
                        .anyMatch(build -> build.getRecord().result() == BuildResult.PASSED
                                && build.isEligibleForLanding()
                                && getQuarantines().mayVoidPass(build.getId(), getKnownResults(build.getRecord())))) {
            state.events.add(new MainlineEvent.BuildsInvalidated(change.getId()));
            builds.invalidateBuilds(change);
        }
    }

    /** Must precede the release of the slot of a run of the unfinished {@code build}. */
    void checkReport(Build build, BuildReport report) {
        if (report.result() == BuildResult.PASSED
                && getQuarantines().mayVoidPass(build.getId(), report.testResults())) {
            builds.invalidateUnfinishedBuild(build);
        }
    }

    private void endQuarantines(List<TestQuarantine> ended) {
        List<TestQuarantine> entries = listNeededEntries();
        entries.replaceAll(
                entry -> ended.contains(entry) ? entry.withEnd(new BuildId(state.cluster.nextBuildId)) : entry);
        state.controls = state.controls.withTestQuarantines(new TestQuarantines(entries));
        builds.getPasses().voidPasses(build -> ended.stream().anyMatch(entry -> entry.coversBuild(build.getId())));
        List.copyOf(state.graph.getChanges()).forEach(this::invalidateIfPassIsVoid);
        state.ledger.getChargedBuilds().stream()
                .filter(build -> build.getRecord().jobs().stream().anyMatch(job -> job.result() == BuildResult.PASSED)
                        && ended.stream().anyMatch(entry -> entry.coversBuild(build.getId())))
                .toList()
                .forEach(builds::invalidateUnfinishedBuild);
    }

    /** A build keeps only the results of the run that has ended last. */
    private static TestResults getKnownResults(BuildRecord build) {
        return build.jobs().size() > 1 ? TestResults.NONE : build.getTestResults();
    }

    /** Omits the ended quarantines that concern no unfinished build and no open intent. */
    private List<TestQuarantine> listNeededEntries() {
        List<TestQuarantine> entries = new ArrayList<>(getQuarantines().entries());
        entries.removeIf(entry -> !entry.isActive()
                && state.mainline.getIntent() == null
                && state.ledger.getChargedBuilds().stream().map(Build::getId).noneMatch(entry::coversBuild));
        return entries;
    }

    private @Nullable TestQuarantine findActiveQuarantine(String test) {
        return getQuarantines()
                .streamActive()
                .filter(entry -> entry.test().equals(test))
                .findFirst()
                .orElse(null);
    }

    private TestQuarantines getQuarantines() {
        return state.controls.testQuarantines();
    }
}
