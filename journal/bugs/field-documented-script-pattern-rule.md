# The manual's build script and pattern rules

A model, as tester, used the script of the manual with the rule `test-%`. For the target `*` it ran one module's test, so a defect landed. For an ignored path it failed.

**Cause.** The script asked `make -n` whether a target exists, and a pattern rule matches every name.

**Fix.** A target must also be a directory, and otherwise everything is tested. The script skips `ignored:` targets, and does not trust a goal that is also a file.
`DocumentedScriptTest` runs the script from the manual.

**Cost.** A target that is not named after its directory runs all tests.
