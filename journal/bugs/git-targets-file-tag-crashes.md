# A malformed tag in `targets.yaml` made submissions fail

Found by a model, as a tester. The cause and the fix are in [bugs/git-job-file-stops-landing.md](git-job-file-stops-landing.md).

Test: `GraphParserFuzzTest`.
