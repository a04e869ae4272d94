# A check's `GOFLAGS` broke a Makefile

A model, as tester, used `go build $(GOFLAGS)`, which failed in every check, and `GOFLAGS ?= -tags=integration`, with which a check ran no test. So a healthy mainline was `broken`, or a valid change failed on a broken one.

**Cause.** Only checks had `GOFLAGS` and `MAVEN_OPTS`, which projects read and assign too.

**Fix.** A check gets a unique value in `GODEBUG`, which is part of the key of every Go test result, and the Maven option in `~/.mavenrc`. The two variables of release 0.4 remain for a project that
neither configures nor names them, because `GODEBUG=x go test` is common too. Writing Go's `testexpire.txt` was rejected, because a command can choose its own `GOCACHE`.

**Tests.** `CheckoutContentTest.checkLeavesTheOptionVariablesOfAProjectUnset`, and `CachedTestResultsIT.checkIgnoresTheTestResultsOfGo` where Go is installed.

**Cost.** Two searches of the checkout per check. A project that both names `GOFLAGS` and replaces `GODEBUG` keeps its cached results.
A default value of `GODEBUG` had the same fault: see [bugs/builds-check-replaces-godebug.md](builds-check-replaces-godebug.md).
