# A false condition in the last statement fails the build

A model, as tester, ended a command with `[ -f x ] && make`, which the manual called no failure. A valid change failed.

The behavior is unchanged, and the manual now states it. The same shape is also an assertion, as in `test -f output && echo ok`, so passing it would hide a failure.
Refusing it would stop nodes whose commands end with such an assertion at the upgrade.
