# Maven's build cache saved a module whose tests had failed

**Problem.** The recipe's extension continues after failed tests, and skips those of a mere dependency. To Maven both modules succeed, so `maven-build-cache-extension` saved them.
Where builds share that cache, as without a sandbox, the next build of a defective change restored the module without running a test, and the change landed. No quarantine was needed.

**Fix.** In both cases the extension sets `maven.build.cache.skipSave` for the rest of the session. A project that declares the cache skips no tests, so that its passed builds still fill it.
Versions before 1.2.0 lack the property, so they build without the extension, and report no tests.

The recipe also failed a passed build whose output had a line such as `[ERROR] Failed to execute goal ... on project NAME`. It now reads those lines only after Maven has failed.

**Tests.** `RecipeResultsIT` checks the property. The real cache extension was run once, in version 1.2.0.
