# CI jobs on a broken machine took every session

A model, as tester, started some jobs on a machine without the compiler. Healthy jobs exited as idle, while those jobs stayed. Once they held the whole budget, no job was launched, and the healthy mainline was `broken` for up to four hours.

**Cause.** A failing job gets a check within every minute, and each build reset its idle timer.

**Fix.** After a failed or lost check, a job must pass some build within its idle timeout, or it ends with its current build. The next job may start on another machine.
Ending a job when it is quarantined was rejected: the last worker is never quarantined, and a quarantine is lifted when the mainline looks broken.

**Test.** `JobExecutorTest`.

**Cost.** While the mainline is really broken, the jobs that check it are replaced, which takes one launch per idle timeout or per two builds.
