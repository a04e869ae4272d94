# A check replaced a project's default of `GODEBUG`

A model, as reviewer, gave the lead. With `export GODEBUG ?= panicnil=1` in the Makefile and a test that needs it, every check failed on a real cluster, and the healthy mainline was `broken`.

**Cause.** Only checks had the variable, so only they skipped the default. `${GOFLAGS:-x}` in the command itself had the same fault, because only the checkout was searched.

**Fix.** A check leaves a variable unset if the checkout or the command has a default for it: `?=`, `ifndef`, `${NAME:-x}` or `${NAME:=x}`.
Omitting `GODEBUG` wherever a file names it was rejected, because many vendored libraries do.

**Tests.** `CheckoutContentTest.checkLeavesTheOptionVariablesOfAProjectUnset` and `checkKeepsTheDefaultValuesOfTheCommand`.

**Cost.** One more search of the checkout per check. A project that has a default for `GODEBUG` and also names `GOFLAGS` keeps its cached results, unless its command passes `-count=1`.
A default in another language, such as Python's `setdefault`, is not recognized.
