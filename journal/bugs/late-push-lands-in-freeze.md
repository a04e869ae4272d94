# A slow push completed inside a freeze (narrowed)

Found by a model, by reading. A test reproduced that a push starts although the previous one would not have ended in time.

**Cause.** The margin was 5 s, whatever the remote takes.

**Fix.** `FreezeGuard` starts no push within twice the duration of the slowest of the leader's last 16 pushes of the past day, up to 10 minutes. It checks again after a slow preparation.

No complete fix exists. A git server applies a push when its hooks end, and a push has no deadline. The only revocation is a move of the fence, which passes the same hooks later, so a hook that delays every push equally lets the first one win. A margin of the client's timeout would add 10 minutes to every freeze, and still not bind the server. The first slow push of a leader, and one whose leader dies, can therefore still land late. Moving the fence from followers would cover the latter, and was not built.

**Cost.** With a slow remote, landing stops earlier, and `status` does not say why.

**Test.** `FreezeGuardTest.pushStartsOnlyIfASlowOneWouldEndBeforeTheWindow`.
