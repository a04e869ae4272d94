# A flake let a defect skip a step that follows the recipe

A model found it as a tester. With `npm.py build && sh lint.sh`, the recipe reported `cart` as passed and failed on a flake of `search`. The next build got only `search`,
so the linter never saw `cart`.

**Cause.** The passes of a failed command counted for the steps that it had omitted.

**Fix.** They count only if the command starts one program or itself writes `targets.tsv`, and the report directory has no file `partial`. A recipe creates that file
unless `MERGEQ_COMMAND_PROGRAM` names a recipe, so a script that wraps one is covered too.

**Other options.** Comparing process ids was built first. It takes a script that ends with `exec` for the recipe itself, which is wrong for a target command. Voiding
passes after another build's unattributed failure was not built.

**Cost.** After a flake, such commands build all targets again.

**Test.** `TestReportCollectorTest.passesOfAFailedBuildAreReusableOnlyIfNoStepWasOmitted`.
