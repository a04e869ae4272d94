# A quarantine excused another module's test of the same name

A model found it as a tester. `shop.SmokeTest#starts` was quarantined for the flakes of `search`, and a change that broke the test of `billing` landed.

**Cause.** A quarantine held only a name.

**Fix.** It has targets too. They default to those of the test's flakes and of its active quarantine, then to those in which it fails for pending changes, then to those
of any recorded failure. Commands get them in a second file, so that readers of the first keep working. Other targets end the entry and start a new one, because the list
of a funded build must not change.

**Other options.** Refusing a name without a recorded failure would break the documented quarantine in advance.

**Cost.** Rules version 6, new fields in the log, the snapshot and the build request, and a trailer on the team's CI. Choosing the default scans the pending changes'
builds once.

**Limits.** A quarantine still covers all targets if it is from release 0.6 and was not renewed, if the cluster is at rules version 5, or if the test has no recorded
failure and no `--target`. So does any quarantine on a worker of release 0.6. The Maven recipe does not apply such a quarantine to a class that several modules have in `src`.

The case without a recorded failure has no fix but a refusal. The same command and the same later failure come from a team that meant this target's test and from one that meant another's,
and a build of one target does not show the other. Binding the quarantine to the first target that fails would choose the defect just as often.

**Test.** `TestQuarantineTest.otherTargetsApplyOnlyToLaterBuilds`, `TestRoutesTest.quarantineCoversTheTargetsInWhichTheTestHasFailed`, `RecipeResultsIT`,
`RecipeDifferentialIT`.
