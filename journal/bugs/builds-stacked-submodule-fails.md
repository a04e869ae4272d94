# A submodule stacked on its entry failed

A model, as tester, queued a submodule behind the change that lists it. Its builds failed because the entry had not landed yet, and counted as evidence for the case that it does.
An unlanded change must not authorize a fetch, so the worker now cancels such a build after 3 s, and it is funded again until the entry has landed or failed.
`CheckoutContentTest.fetchesALocalSubmoduleOnlyOnceItsEntryHasLanded` shows it. The cost is a slot for those builds meanwhile.
