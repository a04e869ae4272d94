# A target command that wraps a recipe was skipped when its own inputs changed

A model listed it from the manual's and the journal's known limits. The graph stayed stale, so conflicting changes were not built together.

**Cause.** The recipe named only its own inputs.

**Fix.** Unless `MERGEQ_COMMAND_PROGRAM` names a recipe, it names every file as an input. It still prints the field, because a script for release 0.6 may add to it.

**Cost.** Such a command runs for every change, until its script sets that variable.

**Test.** `RecipeInputsIT.everyFileIsAnInputOfACommandThatWrapsARecipe`.
