# Files survived in a gitlink's directory

A model, as tester, found a cancelled change's files in a later build. `git clean` skips gitlinks, and the worker removed them from the index only if there was a `.gitmodules`.
It now always lists them, which costs one `ls-tree` of the directories. `CheckoutContentTest.directoryOfAGitlinkWithoutSettingsIsEmpty` shows it.
