# A flake let a defect skip a step that follows the recipe

A model found it as a tester. With `npm.py build && sh lint.sh`, the recipe reported `cart` as passed and failed on a flake of `search`. The next build got only `search`,
so the linter never saw `cart`.

**Cause.** The passes of a failed command counted for the steps that it had omitted.

**Fix.** They count only if the command starts one program or itself writes `targets.tsv`, and the report directory has the file `complete`. A recipe creates that file
if `MERGEQ_COMMAND_PROGRAM` names a recipe, so a script that wraps one is covered too.

**Other options.** A file `partial` for the opposite case came first, and left out every script that did not know of it.
Comparing process ids was built first. It takes a script that ends with `exec` for the recipe itself, which is wrong for a target command. Voiding
passes after another build's unattributed failure was not built.

**Cost.** After a flake, such commands build all targets again. So does a team's own script of release 0.6, until it creates the file.

**Test.** `TestReportCollectorTest.passesOfAFailedBuildAreReusableOnlyIfNoStepWasOmitted`.
