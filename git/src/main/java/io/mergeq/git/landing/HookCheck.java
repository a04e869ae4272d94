package io.mergeq.git.landing;

import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import io.mergeq.config.LandingConfig;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds out whether the remote declined a landing for its commits, or declines every update of the branch. Only a probe that it
 * accepts shows the former, because a hook may use any words for either.
 *
 * <p>It pushes {@link HookProbes}. The same atomic push creates two refs that cannot both exist, so the remote runs its hooks and then
 * updates nothing.
 */
public final class HookCheck {
    private static final String CONFLICTING_REF = "refs/mergeq/hook-check";

    /** Matches commit ids, request ids, counts and times, which differ between two refusals for one cause. */
    private static final Pattern VARIABLE_WORD = Pattern.compile("\\b([0-9a-fA-F]{4,}|\\w*\\d\\w*)\\b");

    /**
     * Whether each further push has the landing's commits or the probe. A token bucket at a steady rate of pushes cannot
     * both accept two in a row and decline two in a row.
     */
    private static final List<Boolean> PUSHES_LANDING = List.of(false, true, true, false, false, false);

    private final Mirror mirror;
    private final HookProbes probes;

    public HookCheck(Mirror mirror, CommitOptions options) {
        this.probes = new HookProbes(mirror, options);
        this.mirror = mirror;
    }

    /** Writes the first probe on {@code tipCommit}. */
    public String writeProbe(String tipCommit, long commitTimeS) throws GitException {
        return probes.writeProbe(tipCommit, commitTimeS);
    }

    /** Returns what probes show about the cause of {@code refusal}. */
    IntentOutcome.Kind classifyRefusal(LandingIntent intent, String branchRef, PushRefusal refusal)
            throws GitException {
        String probe = writeProbe(intent.baseCommit(), intent.commitTimeS());
        if (!isAccepted(runHooks(probe, branchRef), refusal)) {
            return isDeclinedUnlikeCopies(intent, branchRef, refusal)
                    ? IntentOutcome.Kind.DECLINED
                    : IntentOutcome.Kind.REMOTE_ERROR;
        }
        if ((refusal.isDeclinedByHook()
                        && !namesGeneralCause(refusal, intent.baseCommit() + ".." + intent.getTipCommit()))
                || followsCommits(intent, branchRef, refusal, probe)) {
            return IntentOutcome.Kind.DECLINED;
        }
        return refusal.isDeclinedByHook() ? IntentOutcome.Kind.REMOTE_ERROR : IntentOutcome.Kind.INCONCLUSIVE;
    }

    /** Returns whether the remote always declines the commits of {@code intent}, and always accepts one of {@code commits}. */
    public boolean isDeclinedUnlike(LandingIntent intent, String branchRef, List<String> commits) throws GitException {
        PushRefusal refusal = runHooks(intent.getTipCommit(), branchRef);
        Optional<String> probe = findAcceptedProbe(commits, branchRef, refusal);
        return probe.isPresent() && followsCommits(intent, branchRef, refusal, probe.get());
    }

    /**
     * Returns whether a hook may decline {@code intent} only because its scanner for some type of file is down. It then also declines the
     * copies of the mainline's files of that type, and the {@code otherCommits} with one, or it has recovered and accepts the intent.
     */
    public boolean suggestsScannerOutage(LandingIntent intent, String branchRef, List<String> otherCommits)
            throws GitException {
        String base = intent.baseCommit();
        ListMultimap<String, String> commitsByExtension = ArrayListMultimap.create();
        for (String commit : otherCommits) {
            probes.readSamples(base + ".." + commit)
                    .keySet()
                    .forEach(extension -> commitsByExtension.put(extension, commit));
        }
        ListMultimap<String, HookProbes.Sample> samples = probes.readSamples(base);
        PushRefusal copyResult = null;
        for (String extension :
                probes.readSamples(base + ".." + intent.getTipCommit()).keySet()) {
            List<String> copies = probes.writeCopies(base, intent.commitTimeS(), samples.get(extension));
            if (copies.isEmpty()) {
                continue;
            }
            for (String copy : Iterables.concat(copies, commitsByExtension.get(extension))) {
                copyResult = runHooks(copy, branchRef);
                if (!copyResult.isDeclinedByHook()) {
                    break;
                }
            }
            if (copyResult != null && (copyResult.isDeclinedByHook() || !copyResult.isRejectedByRemote())) {
                return true;
            }
        }
        return copyResult != null
                && runHooks(intent.getTipCommit(), branchRef).status().equals(copyResult.status());
    }

    /**
     * Bisects the commits of {@code intent}, which the remote declines, and returns the index of the first that it declines. Returns
     * nothing if probes do not show one, or if the remote accepts that member's commit on the base alone.
     *
     * @param separateCommits returns the commit of the member with an index on the base alone, if it has one
     */
    public OptionalInt findDeclinedIndex(
            LandingIntent intent, String branchRef, IntFunction<List<String>> separateCommits) throws GitException {
        PushRefusal refusal = runHooks(intent.getTipCommit(), branchRef);
        int acceptedCount = 0;
        int declinedIndex = intent.members().size() - 1;
        while (acceptedCount < declinedIndex) {
            int index = (acceptedCount + declinedIndex) / 2;
            if (isAccepted(runHooks(intent.members().get(index).commit(), branchRef), refusal)) {
                acceptedCount = index + 1;
            } else {
                declinedIndex = index;
            }
        }
        // The first commit has no predecessor whose acceptance shows that probes reach the step that fails.
        List<String> probes = declinedIndex == 0
                ? Stream.concat(
                                Stream.of(writeProbe(intent.baseCommit(), intent.commitTimeS())),
                                separateCommits.apply(1).stream())
                        .toList()
                : separateCommits.apply(declinedIndex);
        return findAcceptedProbe(probes, branchRef, refusal).isPresent() == (declinedIndex == 0)
                ? OptionalInt.of(declinedIndex)
                : OptionalInt.empty();
    }

    /**
     * A hook may decline the first probe for its path or content, so this tries files like those that it has accepted. It may also skip
     * some types of file, so it must accept each type that the landing has.
     */
    private boolean isDeclinedUnlikeCopies(LandingIntent intent, String branchRef, PushRefusal refusal)
            throws GitException {
        Optional<String> probe = Optional.empty();
        String base = intent.baseCommit();
        ListMultimap<String, HookProbes.Sample> samples = probes.readSamples(base);
        for (String extension :
                probes.readSamples(base + ".." + intent.getTipCommit()).keySet()) {
            probe = findAcceptedProbe(
                    probes.writeCopies(base, intent.commitTimeS(), samples.get(extension)), branchRef, refusal);
            if (probe.isEmpty()) {
                return false;
            }
        }
        return probe.isPresent() && followsCommits(intent, branchRef, refusal, probe.get());
    }

    private Optional<String> findAcceptedProbe(List<String> commits, String branchRef, PushRefusal refusal)
            throws GitException {
        for (String probe : commits) {
            if (isAccepted(runHooks(probe, branchRef), refusal)) {
                return Optional.of(probe);
            }
        }
        return Optional.empty();
    }

    /** A rate limit would accept and decline pushes whatever their commits are. */
    private boolean followsCommits(LandingIntent intent, String branchRef, PushRefusal refusal, String probe)
            throws GitException {
        for (boolean pushesLanding : PUSHES_LANDING) {
            PushRefusal result = runHooks(pushesLanding ? intent.getTipCommit() : probe, branchRef);
            if (!(pushesLanding ? isSameRefusal(result, refusal) : isAccepted(result, refusal))) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the push of a probe passed the step at which the landing got {@code refusal}. */
    private static boolean isAccepted(PushRefusal probeResult, PushRefusal refusal) {
        return probeResult.isRejectedByRemote()
                && !probeResult.isDeclinedByHook()
                && !probeResult.status().equals(refusal.status());
    }

    private PushRefusal runHooks(String commit, String branchRef) throws GitException {
        GitResult push = mirror.pushRefs(
                List.of(
                        "--atomic",
                        commit + ":" + branchRef,
                        commit + ":" + CONFLICTING_REF,
                        commit + ":" + CONFLICTING_REF + "/conflict"),
                GitIntentRemote.PUSH_TIMEOUT,
                List.of(CONFLICTING_REF, commit));
        return PushRefusal.fromPush(push, branchRef);
    }

    private static boolean isSameRefusal(PushRefusal first, PushRefusal second) {
        return maskVariableWords(first).equals(maskVariableWords(second));
    }

    /** Ignores a phrase that the hook may have quoted from a message, path or line of the commits in {@code range}. */
    private boolean namesGeneralCause(PushRefusal refusal, String range) throws GitException {
        Git git = mirror.getGit();
        for (String phrase : refusal.findGeneralCauses()) {
            String metadata = git.runCommand("log", "--name-only", "--format=%an <%ae>%n%B", range)
                    .output();
            if (!Ascii.toLowerCase(metadata).contains(phrase)
                    && git.runCommand("log", "-1", "-i", "-G" + phrase, "--format=%H", range)
                            .output()
                            .isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Omits the lines about mergeq's own refs, which differ between the two pushes. */
    private static List<String> maskVariableWords(PushRefusal refusal) {
        return refusal.listLines().stream()
                .filter(line -> !line.contains("refs/mergeq/") && !line.contains(LandingConfig.FENCE_BRANCH))
                .map(line -> VARIABLE_WORD.matcher(line).replaceAll("#"))
                .distinct()
                .sorted()
                .toList();
    }
}
