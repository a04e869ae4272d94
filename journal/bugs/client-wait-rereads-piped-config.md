# `submit --wait` read a piped configuration twice

Found by a model, as a tester of [the fix that follows replaced coordinators](ops-K2-wait-outlives-coordinators.md). With `--config <(...)`, the second read was empty, so the command
exited with status 2 after its change was accepted. `ClientOptions` now reads again only a regular file.

Test: `ClientOptionsTest`.
