package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Submission;
import io.mergeq.git.GitException;
import io.mergeq.git.GitTimeoutException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.JobFile;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One change cannot land, for a cause that the wording of its error does not show. */
class FailureIsolationTest {
    private static final String TRANSACTION_HOOK = """
            [ $1 = prepared ] || exit 0
            while read old new ref; do
              if [ $ref = refs/heads/main ] && %s; then echo 'keys are forbidden'; exit 1; fi
            done
            """;

    private final LandingFixture queue;

    FailureIsolationTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
    }

    @ParameterizedTest
    @CsvSource({
        "createCommits, git",
        "createCommits, runtime",
        "createCommits, stack",
        "countCoveredCommits, git",
        "findGraphErrors, runtime",
        "countCommitsBeforeJobEdit, stack",
        "finishIntent, runtime",
        "finishIntent, stack"
    })
    void failsOnlyTheChangeForWhichAStepThrows(String step, String errorKind) throws IOException {
        Throwable error = switch (errorKind) {
            case "git" -> new GitException("injected");
            case "runtime" -> new IllegalStateException("injected");
            default -> new StackOverflowError("injected");
        };
        injectError(error, (method, ids) -> method.equals(step) && ids.contains("bad"));
        submitPassedChanges();
        queue.runLander();

        queue.assertLanded("before", "after");
        queue.assertFailed("bad", FailureReason.PUSH_REJECTED, "injected");
    }

    @ParameterizedTest
    @ValueSource(strings = {"timeout", "disk", "commit"})
    void failsNoChangeWhoseCommitLacksAResource(String resource) throws IOException {
        if (!resource.equals("commit")) {
            injectError(
                    resource.equals("timeout")
                            ? new GitTimeoutException("injected")
                            : new GitException("No space left on device"),
                    (method, ids) -> method.equals("createCommits") && ids.contains("bad"));
        }
        submitPassedChanges();
        if (resource.equals("commit")) {
            queue.remote.getRemoteGit().runCommand("branch", "-D", "bad");
            queue.remote.getRemoteGit().runCommand("gc", "--prune=now");
        }
        runSteps(30);

        queue.assertLanded("before", "after");
        assertThat(queue.getChange("bad")).isNotNull();
        assertThat(queue.getMainline().getRemoteError()).contains("change bad cannot land");
    }

    @Test
    void failsNoChangeThatFillsTheDiskOfTheRemote() throws IOException {
        submitPassedChanges();
        queue.remote.installHook(
                "update", "! git cat-file -e $3:y/bad 2>/dev/null || { echo 'No space left on device'; exit 1; }");
        runSteps(24);
        queue.assertLanded("before", "after");

        queue.remote.installHook("update", "");
        queue.runLander();

        queue.assertLanded("before", "after", "bad");
    }

    @Test
    void spacesRetriesOfChangeThatKeepsTimingOutWhileOthersLand() throws IOException {
        AtomicInteger attemptCount = new AtomicInteger();
        injectError(
                new GitTimeoutException("injected"),
                (method, ids) ->
                        method.equals("createCommits") && ids.contains("bad") && attemptCount.incrementAndGet() > 0);
        submitPassedChanges();
        runSteps(15);
        queue.advanceLanderClock(Duration.ofMinutes(15));
        runSteps(2);
        int earlierCount = attemptCount.get();

        runSteps(5);
        assertThat(attemptCount).hasValue(earlierCount);
        assertThat(queue.getMainline().getRemoteError()).contains("change bad cannot land");

        queue.advanceLanderClock(Duration.ofHours(1));
        runSteps(5);
        assertThat(attemptCount).hasValue(earlierCount + 1);
    }

    /** The server sends no keepalives, and the pushes of the fence and of another change are fast. */
    @Test
    void landsChangeWhoseHookOutlastsTheIdleTimeout(@TempDir Path mirrorDirectory) throws IOException {
        queue.startLeader(Mirror.open(mirrorDirectory, queue.remote.getUrl(), Duration.ofSeconds(1), Optional.empty()));
        queue.remote.getRemoteGit().runCommand("config", "receive.keepAlive", "0");
        queue.remote.installHook("update", "! git cat-file -e $3:y/slow 2>/dev/null || sleep 3");
        queue.submitChange("slow", "y/slow", "1");
        queue.runBuilds("slow");

        for (int index = 0; index < 4 && queue.getChange("slow") != null; index++) {
            runSteps(2);
            queue.submitChange("fast" + index, "x/" + index, "1");
            queue.runBuilds("fast" + index);
            runSteps(2);
        }

        assertThat(queue.remote.listLandedChangeIds()).contains("slow", "fast0");
    }

    @Test
    void failsOnlyTheChangeWhoseJobsCannotBeValidated() throws IOException {
        injectError(new IllegalStateException("injected"), (method, ids) -> method.equals("validateJobs"));
        queue.submitChange("bad", JobFile.PATH, "jobs: []");
        queue.submitChange("other", "x/other", "1");
        queue.runBuilds("bad", "other");
        queue.runLander();

        queue.assertFailed("bad", FailureReason.PUSH_REJECTED, "injected");
        queue.assertLanded("other");
    }

    @Test
    void failsNothingWhileNoCommitCanBeCreated() throws IOException {
        injectError(new GitException("no signing key"), (method, ids) -> method.contains("reateCommit"));
        submitPassedChanges();
        runSteps(60);

        assertThat(queue.getView().getPendingChanges()).hasSize(3);
        assertThat(queue.getMainline().getRemoteError()).contains("cannot land", "no signing key");
    }

    @Test
    void reportsAnUncheckedExceptionThatConcernsNoChange() throws IOException {
        injectError(new IllegalStateException("injected"), (method, ids) -> method.equals("readJobs"));
        assertThat(queue.runStep()).isEqualTo(Lander.StepResult.BACK_OFF);
        assertThat(queue.getMainline().getRemoteError()).contains("injected");
    }

    @Test
    void failsAChangeThatATransactionHookDeclinesOnceAnotherHasLanded() throws IOException {
        queue.remote.installHook(
                "reference-transaction", TRANSACTION_HOOK.formatted("git cat-file -e $new:y/bad 2>/dev/null"));
        queue.submitChange("bad", "y/bad", "1");
        queue.runBuilds("bad");
        runSteps(12);
        assertThat(queue.getMainline().getRemoteError()).contains("change bad cannot land");

        queue.submitChange("other", "x/other", "1");
        queue.runBuilds("other");
        queue.runLander();
        queue.assertLanded("other");
        queue.assertFailed("bad", FailureReason.PUSH_REJECTED, "aborted by hook");
        assertThat(queue.getMainline().getRemoteError()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsAChangeThatATransactionHookDeclinesAlthoughAllOthersDependOnIt(boolean isUrgent) throws IOException {
        queue.remote.installHook(
                "reference-transaction", TRANSACTION_HOOK.formatted("git cat-file -e $new:y/bad 2>/dev/null"));
        queue.submitChange("bad", "y/bad", "1");
        queue.submitChange("dependent", "y/other", "1");
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("bad"), isUrgent, "ada"));
        queue.runBuilds("bad", "dependent");
        runUntilIsolated();
        queue.advanceLanderClock(Duration.ofMinutes(isUrgent ? 15 : 0));
        runUntilRequeued("bad");
        queue.runBuilds("dependent", "bad");
        runSteps(10);
        queue.advanceLanderClock(Duration.ofMinutes(5));
        queue.runLander();

        queue.assertLanded("dependent");
        queue.assertFailed("bad", FailureReason.PUSH_REJECTED, "aborted by hook");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAnUrgentChangeFirstInABriefFreezeOrInAPause(boolean isPaused) throws IOException {
        queue.remote.installHook("reference-transaction", TRANSACTION_HOOK.formatted("true"));
        queue.submitChange("hotfix", "y/hotfix", "1");
        queue.submitChange("feature", "y/feature", "1");
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("hotfix"), true, "ada"));
        if (isPaused) {
            queue.applyCommand(new Control.PauseLanding("incident", "ada", true));
        }
        queue.runBuilds("hotfix");
        runUntilIsolated();
        queue.advanceLanderClock(Duration.ofMinutes(isPaused ? 60 : 10));
        runSteps(4);
        queue.remote.installHook("reference-transaction", "");
        queue.runLander();

        queue.assertLanded("hotfix");
    }

    @Test
    void landsADependentOfTwoChangesThatATransactionHookDeclines() throws IOException {
        queue.remote.installHook(
                "reference-transaction", TRANSACTION_HOOK.formatted("git ls-tree -r --name-only $new | grep -q bad"));
        queue.submitChange("bad-1", "y/bad-1", "1");
        queue.submitChange("bad-2", "y/bad-2", "1");
        queue.submitChange("dependent", "y/other", "1");
        queue.runBuilds("bad-1");
        runUntilRequeued("bad-1");
        queue.runBuilds("bad-2");
        runUntilRequeued("bad-2");
        queue.runBuilds("dependent", "bad-1");
        queue.runLander();
        queue.runBuilds("bad-2");
        queue.runLander();

        queue.assertLanded("dependent");
        queue.assertFailed("bad-1", FailureReason.PUSH_REJECTED, "aborted by hook");
        queue.assertFailed("bad-2", FailureReason.PUSH_REJECTED, "aborted by hook");
    }

    @Test
    void failsNothingInAFreezeByATransactionHookAfterARequeue() throws IOException {
        queue.remote.installHook("reference-transaction", TRANSACTION_HOOK.formatted("true"));
        queue.submitChange("first", "y/first", "1");
        queue.submitChange("second", "y/second", "1");
        queue.runBuilds("first");
        runUntilRequeued("first");
        queue.runBuilds("second");
        runUntilRequeued("second");
        queue.runBuilds("first", "second");
        runSteps(20);
        queue.remote.installHook("reference-transaction", "");
        queue.runLander();

        queue.assertLanded("first", "second");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "7, false", "16, false", "16, true", "40, false"})
    void landsTheRequeuedChangeFirstAfterAFreeze(int stepCount, boolean replacesLeader) throws IOException {
        queue.remote.installHook("reference-transaction", TRANSACTION_HOOK.formatted("true"));
        queue.submitChange("first", "y/first", "1");
        queue.submitChange("second", "y/second", "1");
        queue.runBuilds("first");
        runUntilRequeued("first");
        queue.runBuilds("second");
        runSteps(stepCount);
        assertThat(Stream.generate(queue::runStep).limit(10).anyMatch(Lander.StepResult.BACK_OFF::equals))
                .isTrue();
        if (replacesLeader) {
            queue.replaceLeader();
        }
        queue.remote.installHook("reference-transaction", "");
        queue.runLander();
        queue.runBuilds("second");
        queue.runLander();

        queue.assertLanded("first", "second");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheOrderIfAProbeIsRefusedToo(boolean isLocked) throws IOException {
        queue.submitChange("first", "y/first", "1");
        queue.submitChange("second", "y/second", "1");
        queue.runBuilds("first", "second");
        if (isLocked) {
            Files.createFile(Path.of(queue.remote.getUrl(), "refs/heads/main.lock"));
        } else {
            queue.remote.installHook("update", "[ $1 != refs/heads/main ]");
        }
        runSteps(30);

        assertThat(queue.getChange("first").hasDependencies()).isFalse();
        assertThat(queue.getChange("first").getConclusiveBuilds()).isNotEmpty();
    }

    @Test
    void isolatedChangeTakesTheOnlyPushThatARateLimitAllowsAfterABackoff() throws IOException {
        queue.remote.installHook("reference-transaction", TRANSACTION_HOOK.formatted("! rm token 2>/dev/null"));
        queue.submitChange("first", "y/first", "1");
        queue.runBuilds("first");
        runSteps(6);
        queue.submitChange("second", "x/second", "1");
        queue.runBuilds("second");
        Files.createFile(Path.of(queue.remote.getUrl(), "token"));
        runSteps(30);

        queue.assertLanded("first");
        assertThat(queue.getView().getPendingChanges()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"reference-transaction", "update"})
    void failsNothingInAFreezeWhoseMessageQuotesTheCommit(String hook) throws IOException {
        queue.remote.installHook(
                hook,
                hook.equals("update")
                        ? "[ $1 != refs/heads/main ] || { git log -1 --format=%s --name-only $3; exit 1; }"
                        : TRANSACTION_HOOK.formatted("git log -1 --format=%s $new"));
        submitPassedChanges();
        runSteps(30);
        assertThat(queue.getView().getPendingChanges()).hasSize(3);

        queue.remote.installHook(hook, "");
        queue.runLander();
        assertThat(queue.remote.listLandedChangeIds()).containsExactlyInAnyOrder("before", "bad", "after");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "$(git diff --name-only $2 $3)", "$(git log -1 --format=%s $3)"})
    void failsNothingWhileAHookCannotScanAnyFile(String quotedText) throws IOException {
        queue.remote.installHook(
                "update",
                "[ $1 != refs/heads/main ] || git diff --quiet $2 $3 || { echo \"cannot scan %s\"; exit 1; }"
                        .formatted(quotedText));
        submitPassedChanges();
        runSteps(20);
        assertThat(queue.getView().getPendingChanges()).hasSize(3);

        queue.remote.installHook("update", "");
        queue.runLander();
        assertThat(queue.remote.listLandedChangeIds()).containsExactlyInAnyOrder("before", "bad", "after");
    }

    @ParameterizedTest
    @ValueSource(strings = {"src/file", "src/梧桐/a b"})
    void failsALoneChangeThatAHookDeclinesLikeTheFirstProbe(String acceptedPath) throws IOException {
        queue.remote.pushToMainline(Map.of(acceptedPath, "1", "notes", "1"));
        queue.runLander();
        queue.remote.installHook("update", """
                [ $1 = refs/heads/main ] || exit 0
                git diff --quiet $2 $3 -- ':!src' || { echo 'only src may change'; exit 1; }
                """);
        queue.submitChange("bad", "x/notes", "1");
        queue.runBuilds("bad");
        queue.runLander();

        queue.assertFailed("bad", FailureReason.PUSH_REJECTED, "only src may change");
    }

    @Test
    void failsNoLoneChangeWhileAHookAcceptsOnlyAFileTypeThatItDoesNotScan() throws IOException {
        queue.remote.pushToMainline(Map.of("docs/guide.md", "1"));
        queue.runLander();
        queue.remote.installHook("update", """
                [ $1 = refs/heads/main ] || exit 0
                git diff --quiet $2 $3 -- ':!*.md' || { echo 'scanner: connection refused'; exit 1; }
                """);
        queue.submitChange(
                queue.remote.createBranch("valid", Map.of("x/Main.java", "1", "x/notes.md", "1")), "x", null);
        queue.runBuilds("valid");
        runSteps(8);

        queue.remote.installHook("update", "");
        queue.runLander();
        queue.assertLanded("valid");
    }

    @ParameterizedTest
    @CsvSource({"the scan has failed, false", "the scan has failed, true", "scanner: connection refused, true"})
    void failsNoChangeWhileAHookDeclinesAFileTypeOfTheMainline(String message, boolean hasOtherChanges)
            throws IOException {
        installScannerOutage(message);
        queue.submitChange("valid", "x/Main.java", "1");
        queue.runBuilds("valid");
        for (int index = 0; index < 4; index++) {
            if (hasOtherChanges) {
                queue.submitChange("notes" + index, "y/" + index + ".md", "1");
                queue.runBuilds("notes" + index);
            }
            runSteps(6);
            queue.advanceLanderClock(Duration.ofMinutes(10));
        }
        assertThat(queue.remote.listLandedChangeIds()).hasSize(hasOtherChanges ? 4 : 0);
        assertThat(queue.getMainline().getRemoteError()).contains("change valid cannot land", message);

        queue.remote.installHook("update", "");
        queue.runLander();

        assertThat(queue.remote.listLandedChangeIds()).endsWith("valid");
    }

    @Test
    void landsADependentAndThenFailsAChangeWhoseFileTypeStaysDeclined() throws IOException {
        installScannerOutage("Java is forbidden");
        queue.submitChange("bad", "x/Main.java", "1");
        queue.submitChange("dependent", "x/notes.md", "1");
        queue.runBuilds("bad", "dependent");
        runUntilRequeued("bad");
        queue.runBuilds("dependent", "bad");
        runSteps(10);
        queue.assertLanded("dependent");
        assertThat(queue.getChange("bad")).isNotNull();

        queue.advanceLanderClock(Duration.ofHours(1));
        queue.runLander();

        queue.assertFailed("bad", FailureReason.PUSH_REJECTED, "Java is forbidden");
    }

    @Test
    void failsAChangeAtOnceIfAHookAcceptsOtherFilesOfItsType() throws IOException {
        queue.remote.pushToMainline(Map.of("x/Old.java", "1"));
        queue.runLander();
        queue.remote.installHook("update", """
                [ $1 = refs/heads/main ] || exit 0
                ! git grep --quiet password $3 -- '*.java' || { echo 'found a secret'; exit 1; }
                """);
        queue.submitChange("bad", "x/Main.java", "password");
        queue.runBuilds("bad");

        runSteps(8);

        queue.assertFailed("bad", FailureReason.PUSH_REJECTED, "found a secret");
    }

    /** Expected to fail: the mainline has no file of this type, so the hook behaves exactly like a rule against it. */
    @Test
    void failsNoChangeWhileAHookAcceptsOnlyTheProbeThatItDoesNotScan() throws IOException {
        queue.remote.installHook("update", """
                [ $1 = refs/heads/main ] || exit 0
                git diff --quiet $2 $3 -- '*.java' || { echo 'the scan has failed'; exit 1; }
                """);
        queue.submitChange("valid", "x/Main.java", "1");
        queue.runBuilds("valid");
        runSteps(8);

        assertThatThrownBy(() -> assertThat(queue.getChange("valid")).isNotNull())
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void usesADependentAsTheProbeIfTheHookDeclinesTheGeneratedOnes() throws IOException {
        queue.remote.installHook("update", """
                [ $1 = refs/heads/main ] || exit 0
                paths=$(git diff --name-only $2 $3)
                [ -n "$paths" ] && ! echo "$paths" | grep -qv '^x/src/' || { echo 'only x/src may change'; exit 1; }
                """);
        queue.submitChange("bad", "x/notes", "1");
        queue.submitChange("dependent", "x/src/file", "1");
        queue.runBuilds("bad", "dependent");
        queue.runLander();
        queue.assertFailed("bad", FailureReason.PUSH_REJECTED, "only x/src may change");
        queue.assertLanded();

        queue.runBuilds("dependent");
        queue.runLander();
        queue.assertLanded("dependent");
    }

    /** Pushes a Java file to the mainline, and then declines every push that has another. */
    private void installScannerOutage(String message) throws IOException {
        queue.remote.pushToMainline(Map.of("x/Old.java", "1"));
        queue.runLander();
        queue.remote.installHook("update", """
                [ $1 = refs/heads/main ] || exit 0
                git diff --quiet $2 $3 -- '*.java' || { echo '%s'; exit 1; }
                """.formatted(message));
    }

    private void submitPassedChanges() throws IOException {
        queue.submitChange("before", "x/before", "1");
        queue.submitChange("bad", "y/bad", "1");
        queue.submitChange("after", "z/after", "1");
        queue.runBuilds("before", "bad", "after");
    }

    private void runUntilIsolated() {
        assertThat(Stream.generate(queue::runStep)
                        .limit(10)
                        .anyMatch(result -> String.valueOf(queue.getMainline().getRemoteError())
                                .contains("cannot land")))
                .isTrue();
    }

    private void runUntilRequeued(String id) {
        assertThat(Stream.generate(queue::runStep)
                        .limit(200)
                        .anyMatch(result -> queue.getChange(id).hasDependencies()))
                .as("change %s is requeued", id)
                .isTrue();
    }

    private void runSteps(int stepCount) {
        Stream.generate(queue::runStep).limit(stepCount).forEach(result -> {});
    }

    /** Throws {@code error} from the calls for which {@code condition} holds of the method and the latest created changes. */
    private void injectError(Throwable error, BiPredicate<String, List<String>> condition) throws IOException {
        queue.repositoryDecorator = repository -> {
            List<List<String>> latestIds = Arrays.asList(List.of());
            return Reflection.newProxy(LandingRepository.class, (proxy, method, arguments) -> {
                if (method.getName().equals("createCommits")) {
                    latestIds.set(
                            0,
                            ((List<?>) arguments[1])
                                    .stream()
                                            .map(change -> ((Submission) change)
                                                    .spec()
                                                    .id()
                                                    .value())
                                            .toList());
                }
                if (condition.test(method.getName(), latestIds.get(0))) {
                    throw error;
                }
                try {
                    return method.invoke(repository, arguments);
                } catch (InvocationTargetException e) {
                    throw e.getCause();
                }
            });
        };
        queue.replaceLeader();
    }
}
