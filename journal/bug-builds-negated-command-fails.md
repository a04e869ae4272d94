# A negated `grep` of a missing file fails the build (open)

A model found it when it repeated the scripts of `hosts-locked-conversation` and `hosts-comment-budget`. Their build command is `! grep -qs defect feature.txt`, and the mainline lacks that file.
In two of two runs of the first, the check of the mainline failed, so the defective change was held instead of failed. The script had passed before [the shell rewriter's fix](bug-builds-known-k15-hidden-failure.md).

The suspected cause is that `! a` now fails if `a` exits with status 2. That is not confirmed, no fix has been attempted, and no test shows it yet.
