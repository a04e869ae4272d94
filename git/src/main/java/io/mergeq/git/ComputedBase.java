package io.mergeq.git;

import com.google.common.collect.Lists;
import java.util.List;

/**
 * The base of a change's diff, where that is not simply a commit. Every operand is an ancestor of the change's commit or an
 * earlier result, so each mirror can repeat the merges, and the remote stores nothing for them.
 *
 * @param merges the merges whose last result is the base; empty if the base is the only base commit, or git's merge of them
 * @param revertedCommits the change's own commits that a base commit reaches, parents first. They had landed and were reverted
 * @param differsFromGit whether git's merge of the base commits gives another tree. Release 0.4 and earlier use that merge
 */
public record ComputedBase(List<Step> merges, List<String> revertedCommits, boolean differsFromGit) {
    public static final ComputedBase NONE = new ComputedBase(List.of(), List.of(), false);

    /** A three-way merge of commits or trees, and its {@code result}, a tree. */
    public record Step(String base, String ours, String theirs, String result) {}

    public ComputedBase {
        merges = List.copyOf(merges);
        revertedCommits = List.copyOf(revertedCommits);
    }

    static ComputedBase fromProto(GitChangeProto.ComputedBase base) {
        return new ComputedBase(
                Lists.transform(
                        base.getMergesList(),
                        step -> new Step(step.getBase(), step.getOurs(), step.getTheirs(), step.getResult())),
                base.getRevertedCommitsList(),
                base.getDiffersFromGit());
    }

    GitChangeProto.ComputedBase toProto() {
        GitChangeProto.ComputedBase.Builder builder = GitChangeProto.ComputedBase.newBuilder()
                .addAllRevertedCommits(revertedCommits)
                .setDiffersFromGit(differsFromGit);
        for (Step step : merges) {
            builder.addMergesBuilder()
                    .setBase(step.base())
                    .setOurs(step.ours())
                    .setTheirs(step.theirs())
                    .setResult(step.result());
        }
        return builder.build();
    }
}
