package io.mergeq.git;

import java.util.List;

/** Decides whether the mainline still has the edits of a commit that landed as part of a longer branch. */
public record ContainedEdits(Mirror mirror) {
    /** Returns whether {@code tip} has the edits of {@code head}, or else all of {@code landing}, which rewrote their lines. */
    public boolean hasEdits(String tip, String head, String landing) throws GitException {
        GitResult base = mirror.getGit().runUnchecked("", List.of("merge-base", landing + "^", head));
        if (base.exitStatus() > 1) {
            throw base.toException();
        } else if (base.exitStatus() == 1) {
            return false;
        }
        TreeMerger merger = new TreeMerger(mirror);
        TreeMerger.Merge merge = merger.mergeTrees(base.output().strip(), tip, head);
        return (merge.clean() ? merge : merger.mergeTrees(landing + "^", tip, landing)).hasTree(mirror.readTreeId(tip));
    }
}
