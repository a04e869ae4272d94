# A message in ISO 8859-1 lost characters

A model, as tester, reproduced it. It landed with replacement characters.

**Cause.** Git's output was decoded as UTF-8.

**Fix.** Each invalid byte is read as ISO 8859-1, as `git commit` does.

**Test.** `ChangeApplierTest.convertsMessageThatIsNotUtf8`.
