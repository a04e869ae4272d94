# The page does not show that a change was reverted (open)

Found by a model, in a browser. A reverted change says "Landed. No action is needed.", and still has the button Revert. The button's request is refused with the id of the revert, so nothing lands twice.

The history has no index from a change to its revert. A revert's ref is a hash of the change, a revert through a code host is an ordinary pull request, and a revert can itself be reverted. Today only
the git analysis knows whether the edits are on the mainline, and a read must not wait for git. A fix needs that index, written when the revert lands. It was not attempted.
