# An outage of a submodule's server failed a change

A model, as tester, stopped a submodule's server for half a minute, and a valid change failed as `builds_lost`.

**Cause.** Submodules and Git LFS files are fetched during the checkout, outside the retries for the main remote, and every unrecognized error was a lost build.

**Fix.** `CheckoutErrors` separates an invalid tree from an outage. An outage gets the main remote's retries, and then a cancellation that does not count.
A repository that does not exist fails the build. So does a missing LFS object, which is now recognized by its status 404 instead of by one server's wording.

**Tests.** In `CheckoutContentTest`: `outageOfASubmoduleServerDoesNotCountAgainstTheChange`, `missingRepositoryOfASubmoduleFailsTheBuild` and `onlyAMissingLfsObjectFailsTheBuild`.

**Cost.** Each retry writes the checkout again. A change whose submodule's server never returns stays pending.
