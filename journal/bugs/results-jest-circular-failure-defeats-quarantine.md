# A Jest failure with a circular value defeated its quarantine

A model found it as a tester. Jest threw while it wrote its results, so no test was named and the mainline counted as broken.

**Cause.** The recipe's `--json` serializes each failure's details.

**Fix.** A results processor writes only names, states and messages. It asks `jest --showConfig` for the project's own processor, and calls that. The log says when
missing results keep a quarantine from applying.

**Cost.** One start of Jest without tests for each workspace.

**Test.** `RecipeResultsIT.npmExcusesOnlyQuarantinedFailuresOfJest`.
