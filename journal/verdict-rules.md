# Reviewing the verdict rules

The state machine must keep its promises under any planner. Reading it against the rules found four gaps. Each got a test
that failed before its fix. The random command test found the first as well.

| Gap | Fix |
| --- | --- |
| A path could assume that its head's own stack parent does not land | Rejected as an invalid path |
| Failing a change for lost builds needed a loss on every worker, up to 8. With three workers, one drained, the change stayed pending forever | Count only workers that get builds |
| Two flakes could fail a change whose probe had passed on the same tree | The probe overrides them, up to 8 failures. Without that bound a change could neither land nor fail |
| A failure that named no target was confirmed by a dependent's failure on a target that the change does not affect | The confirming build must name no target or one of the change's |

Left as it is: the confirming failure need not have assumptions that held, so a dependency's defect plus one flake meets
the state machine's minimum. A stricter minimum would stop a probabilistic planner from using probes and dependents as
evidence, and its cost was not measured. The baseline policies require two matching failures. Any other planner must weigh
this case itself.

## Do the property tests find bugs?
Five bugs were planted, one at a time, and `QueueStateMachinePropertyTest` alone failed on each: landing from a refuted
build, not cancelling a refuted hedge, ignoring a wrong assumption in a scoped failure, dropping a field when restoring a
snapshot, and not re-evaluating a dependent that has one result.

## Details that the manual omits (release 0.4)

- The planner fails a change once the state machine has enough failures for that, and the change is at most 1.7% likely to be
  sound. The limit rises to 10% when one more build would make the change and its dependents late.
- A failure cancels the builds that include the change. While some of them still test other changes, the planner postpones the
  verdict, but never beyond the median land latency.
- When a change may have an intermittent defect, the planner requires further passes before it lands. Such a change still lands
  if its first builds happen to pass.
- On an idle queue, no dependent's build tests a change a second time. So while there are 16 slots per pending change, each change needs
  three passes out of up to four concurrent builds. With 2 to 15 slots, a single pending change needs two out of two. Further failures raise
  the number, up to eight. An urgent change needs one pass.
- A change that fails for a conflict names the other change if that is at least 95% certain. Otherwise it lists up to five
  candidates.

## Exact rules and limits in release 0.6

### Verdicts

- The planner fails a change once it has enough failed builds and is at most 1.7% likely to be
  valid. The limit rises to 5% when one more build would make the change and its dependents late. Both limits are a quarter of that if the failures name a test.
- The leader proposes a failure with the builds and checks that are its evidence. The state machine checks only that they exist, match and are current.
  `mergeq verify` and `simulate --check` test whether they suffice.
- The policy asks the same rule, `EvidenceAccount`, which failed builds each path still lacks, and funds them while the change waits for its dependencies.
- Failing a change cancels the builds that include it. The planner may postpone the verdict while those builds still test other changes, but not once the change is late.
- If a change may have an intermittent defect, the planner requires further passes, up to eight. Such a change still lands if its first builds happen to pass.
- On a busy queue, the builds of its dependents test a change several times. On an idle queue, the planner uses the free slots instead: each change needs
  two or three passes of concurrent builds. An urgent change needs one.

### Held suspects

Confirming that a change is defective can take several more builds, while changes that have passed wait behind it. If one of those has been queued for six mean build durations, the
planner *holds* the suspect, with the `hold_reason` `suspected`, and the waiting change lands. A change that probably has an intermittent defect is held
after three, because it fails its dependents' builds. A suspect is held only if one of its own builds has failed, and at most 256 changes depend on it. Its time counts from the end of the latest outage, breakage, remote error or pause.

A held suspect blocks only the changes stacked on it. Once its former dependencies are final, it returns to the end of the queue, and then fails or lands as usual.
If it conflicts with a later change that has landed meanwhile, it fails instead of that change.
A later change that might fail only because it needs the suspect is held too, as `prerequisite_held`. If the suspect then fails, no change waits for those any more.
An urgent change is never held as a suspect. A suspect is held for blocking at most three times, and after the first only while it has dependencies.
No change is held as a suspect once it has been `prerequisite_held`, or while such a change is behind it and awaits it.
