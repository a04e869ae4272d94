# A change emptied its job's script

A model, as tester, had a change truncate the running script, so that the mainline's remaining checks were skipped. The script was in a writable directory, and
Bash reads a script incrementally. It is now mounted read-only, which costs one mount. `CheckoutContentTest.buildCannotRemoveTheRemainingLinesOfItsCommand` shows it.
