# Checkouts kept the old name of the default branch

A model, as tester, renamed the default branch, and a healthy mainline was `broken` until the worker restarted. The worker read the name only once.
It now reads it whenever it lists the tags, which costs one more small listing. `CheckoutContentTest.followsARenameOfTheDefaultBranch` shows it.
