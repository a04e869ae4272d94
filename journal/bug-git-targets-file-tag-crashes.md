# A malformed tag in `targets.yaml` made submissions fail

Found by a model, as a tester. The cause and the fix are in [bug-git-job-file-stops-landing.md](bug-git-job-file-stops-landing.md).

Test: `GraphParserFuzzTest`.
