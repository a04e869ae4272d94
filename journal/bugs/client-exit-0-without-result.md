# Commands exited with status 0 although their output was lost

Found by a model, as a tester. `Main` never asked its writer for errors, and picocli read `cancel -hotfix` as the option `-h`.

`Main` now checks the writer after every command, and exits with status 2 unless the output is a pipe, whose reader has then exited. Short options can no longer be clustered.

Tests: `LauncherIT.failsIfItsOutputCannotBeWritten`, `MainTest.refusesAnIdThatStartsLikeTheHelpOption`.
