# A pass that ran nothing made a broken worker trusted

Found by a model, from the code and the journal. One more flake then failed a valid change.

**Cause.** Any pass counted as proof that its worker works, also that of a change with only ignored paths.

**Fix.** From rules version 6, a pass counts only if it has run a target. A pass on any target still counts for all: requiring the failed one would add a check to most verdicts.

**Cost.** Such a worker needs a check before its failure counts.

**Test.** `FailureAssessorTest.onlyAPassThatRanSomethingMakesAWorkerTrusted`.
