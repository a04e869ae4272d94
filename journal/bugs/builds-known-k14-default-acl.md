# A default ACL survived in a checkout

The journal had admitted it, and a model, as tester, made a valid change's build fail with it. Cleaning reset only the modes of directories.
The checkout is now created again if a modified directory has an ACL or a user attribute. `ls` detects the ACL, because Java cannot and `setfacl` is often not installed.
`BuildIsolationTest.extendedAttributeOfADirectoryDoesNotSurvive` shows both.

The cost is two more passes over the directories. Below a data directory that itself has a default ACL, every build gets a new checkout.
