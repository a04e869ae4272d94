# Telling a broken mainline from a defective change

## Problem

After a direct push that breaks a target, every change on that target fails with assumptions that held. The verdict rules
would reject them one by one.

## Options

These were compared by argument. Only the chosen one was built.

| Option | Assessment |
| --- | --- |
| Infer breakage from several failed changes | Needs no slot, but rejects the first ones, and cannot decide with one pending change |
| Build the mainline alone once a change fails | Adds a build's duration to each such verdict, and an idle queue never reports the breakage |
| Build it alone after each direct push (chosen) | At most one slot. The result arrives with the first rebuilt change's |

Holding every affected change at once would also hold a fix that was submitted before the second failed check, and then
nothing could repair the mainline. So only changes accepted before the push are held at once.

Rejecting the planner's `FailChange` while a check runs would stall a policy that proposes failures in rounds of their own.
The state machine turns that command into a hold instead.

## What the property test found

`MainlinePropertyTest` runs random commands against the history checker, and against a replica that is restored from a
snapshot at every step. Its first run failed on 70 of 200 seeds. The causes:

- A released change has a new sequence, so a restored replica refuted its invalidated builds differently. They are now skipped.
- A child that was held alone missed its parent's failure, and later landed without it.
- A child whose rewrite conflict ended while its parent was held stayed held. My first two guesses at this one, the order of
  release and a missed check, left 11 and 13 seeds failing.
- A change found on the mainline by its trailer could land before its parent.

## Hooks

Git reports a hook's verdict on a commit and its refusal of all pushes in the same way. Three signs separate them: the push
of the fence alone succeeds, the change is declined alone three times, and the message has none of a few phrases for rate
limits and branch protection. The phrases were tested only against local hooks, not against a hosted service.
