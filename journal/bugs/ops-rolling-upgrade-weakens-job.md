# An upgraded worker weakened a job

A model, as tester, upgraded the workers first, as documented, with a job that has `export -f`. The worker ran it with plain `set -e`, and the leader of release 0.4 landed a defect.

**Cause.** That fallback exists so that the job's repair can be built. It relied on a leader that lands nothing else.

**Fix.** A worker that cannot rewrite a job's command cancels the build of a change, unless that build's tree has a valid `jobs.yaml`. The log names the refused line.
Failing such builds was rejected by reasoning: while other workers still pass the job, valid changes could fail.

**Test.** The last two cases of `JobRepairTest`.

**Cost.** Those builds are funded again every 3 s until the repair lands. The repair itself, and checks of the mainline, still run the old command with plain `set -e -o pipefail`.
