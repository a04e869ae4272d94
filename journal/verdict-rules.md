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
