# A check without a sandbox lacked its settings

A model, as tester, found that the settings for Bazel and Gradle were written to an overlay that `--sandbox none` never mounts. Writing them to the real home directory would affect concurrent builds.
Such a check now gets a home directory of its own, with the settings and links to everything else. This also covers a configured `HOME` or `GRADLE_USER_HOME`.
`CheckoutContentTest.checkWithoutSandboxHasItsSettingsAndLeavesTheHomeDirectoryUnchanged` shows it, without running Bazel or Gradle.
