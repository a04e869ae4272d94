# An unlisted local submodule was fetched

A model, as tester, read a repository beside a local remote through a submodule. The list of landed URLs was checked only for network URLs.
It now applies to all, and compares resolved URLs, because a relative one means another repository in a nested submodule.
`CheckoutContentTest.fetchesALocalSubmoduleOnlyOnceItsEntryHasLanded` shows it. A new local submodule now needs its entry in an earlier change.
