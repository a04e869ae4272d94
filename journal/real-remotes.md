# Real repositories over HTTP and SSH

## Problem

Every test and benchmark used a generated repository at a local path. So I submitted the latest pull requests of two public
repositories to copies on loopback servers: lighttpd with `git http-backend` and a password, and OpenSSH with and without
`AcceptEnv GIT_PROTOCOL`. Neither has a targets file, so each change depended on all earlier ones.

## Faults

| Fault | Fix | Test |
| --- | --- | --- |
| The documented first `submit` failed after 10 s, because the clone took 40 s | A submission waits for the clone | `BranchSubmissionTest` |
| `submit` never returned if the remote took over 2 s to fail: each `in_progress` restarted the retry timeout | The timeout runs from the first error | `FailoverTransportTest` |
| The URL's password was an argument of `git-remote-http`, which any user or sandboxed build can read | A credential helper in the mirror | `HttpRemoteTest` |
| Errors repeated a password with an unencoded `/` or space | The URL is refused without being quoted | `RepositoryOptionsTest` |
| Each build downloaded all of its assumed changes again | Only absent commits are requested | `MirrorTest` |

For the password, `http.extraHeader` would save a round trip, but allows only basic authentication. The plain `store` helper erases
the password after one refusal.

Git omits a requested commit only if a ref reaches it, and mirrors fetch changes by id. In a queue of 88 changes a fetch grew to
1,326 objects, and the packs caused a full repack. Fetching 60 Django changes as a worker does, in three alternating runs:

| Requested commits | Total, s | Last fetch, s | New packs | Growth |
| --- | --- | --- | --- | --- |
| All | 16.8, 16.2, 16.2 | 0.37, 0.40, 0.40 | 48 | 43 MB |
| Absent ones (chosen) | 7.4, 7.5, 7.5 | 0.14, 0.14, 0.14 | 0 | 5 MB |

The cost is a second connectivity check, for the commits that were present. A ref per change would avoid it, but needs cleanup on
every worker, and refs are what a power loss leaves pointing at missing objects.

## Results

Commit d1dd61f, one run each, both at once on 10 shared cores, with a budget of 4 and a trivial build command:

| | django/django over HTTP | git/git over SSH |
| --- | --- | --- |
| Commits, files, refs | 35,000, 7,100, 30,000 | 83,000, 4,900, 4,500 |
| First `submit --wait`, with the clones | 55 s | 97 s |
| The next five | 3.8 to 4.4 s | 3.9 to 4.4 s |
| Accepted submission, median and maximum | 1.0 and 1.7 s | 1.0 and 2.3 s |
| Passed build with fetch, merges and checkout, median | 1.3 s | 1.1 s |
| `mergeq logs` | 0.4 s | 0.4 s |
| From `resume` to an empty queue | 24 s for 88 changes | 11 s for 42 changes |
| Landed, conflicting, empty, refused | 79, 14, 33, 0 | 44, 10, 10, 2 |

Each landed tree equals `git merge-tree` of its parent and the pull request. Each failed change conflicts with the final mainline or
adds nothing to it, except one whose commits were all in an earlier change that did not land. Accepting such a branch
could undo the earlier change's later commits, so it still fails at once.

## Gaps that remain

- A push to Django took 0.9 s, most of it in the server's `rev-list` over all refs. `receive.hideRefs = refs/pull` on the server
  took a pin from 1.08 to 0.56 s.
- An SSH connection took 0.3 s, and 0.02 s with `ControlMaster`. mergeq does not set it, which would override the user's SSH command.
- Each conflict ends a push, because a change fails only after the other one has landed. Those 88 changes needed no new build.
- A branch with 53 merge bases took 21 s to submit. [That is now faster](branch-submission.md#many-merge-bases).
- Two branches with 100,000 commits of their own were fetched for 45 s before they were refused.
- No hosted service was tried.

## HTTPS and `.netrc`

A cluster landed changes over HTTPS on loopback, with a password in the URL and `http.sslCAInfo` in the account's configuration.
Nothing had to be fixed. `HttpsRemoteTest` shows that an unknown authority is refused, and that an entry in `~/.netrc` takes
precedence, as documented: curl uses it before git asks a helper. If the server refuses that entry, git uses the URL's credentials.

## A token as the user name

`https://NAME@HOST` holds either a token or an account whose password a credential helper supplies, and the URL does not say which.
Refusing the form would break the second use. Appending a helper with an empty password would let the user's helpers store the token.
The mirror's helper therefore queries the user's helpers itself, and falls back to an empty password. `HttpRemoteTest` covers both uses.

## Details that the manual omits (release 0.4)

If a hook declines a push, the leader bisects it. A change that is declined alone three times fails as `push_rejected`, with the
hook's message, and the others land. Two kinds of refusal count as an outage instead:

- The remote declines an empty commit and one that adds an empty file with the same message. The leader tests this with pushes that run
  the hooks but cannot succeed, because they include two conflicting refs under `refs/mergeq/hook-check`.
- The message suggests an outage, as `rate limit`, `temporarily` or `protected branch` do, and six more such pushes do not show
  that the hook always declines the change and always accepts one of those commits.

If your hook declines both of those commits, give that case its own message. Otherwise a declined change stops landing until it is cancelled.

## A bisection that lost its suspect

The bisection first remembered only the length of the failing prefix. Under load, changes became landable ahead of the suspects, and direct
pushes had the suspects built again, so that length described other changes. In an audit run, one declined change took 27 declined pushes
and 256 s to fail. It now remembers the members of the failed push, and pushes half of them without the others.

## Exact rules and limits in release 0.6

### HTTP and SSH remotes

A URL may hold credentials, as in `https://USER:TOKEN@HOST/PATH`; percent-encode spaces and `/?#@` in them. They are stored in
each coordinator's configuration and mirror, and never logged. They replace the account's credential helpers, but git tries `~/.netrc` first.

For SSH, the host must be in `known_hosts`. These settings in `~/.ssh/config` let all git commands share one connection. The last one
ends that connection when it is dead.

```
Host git.example.com
  ControlMaster auto
  ControlPath ~/.ssh/control-%C
  ControlPersist 60
  ServerAliveInterval 10
```

A git server reads every ref in each push. If yours has many that nobody pushes, such as `refs/pull`, list them in its `receive.hideRefs`.
Gitea 1.25 also inspects every open pull request after each landing, which overloads it with about 2,000 of them.

### Timeouts

A git command that makes no progress for 20 s is repeated; a slow hook counts as progress. The timeout doubles if this keeps happening, as behind a
buffering proxy, also if a hook is slow for only one change. A command that began during an outage is repeated once the remote answers again. A longer `http.lowSpeedTime`, `ConnectTimeout` or `ServerAliveInterval` in your settings takes precedence.

In total, a clone may take 1 hour, a fetch of the mainline or a landing's push 10 minutes, and a submission's fetch or push 2 minutes.

### Moving the repository

As a guard against a wrong URL, nothing lands on a remote that has neither the recorded history nor the fence ref, or whose fence belongs to another cluster.
If you replaced the history on purpose, push any commit to that ref.

### When the remote refuses

If the remote is down or silent, the leader retries at intervals that grow to 15 s. No change fails, and
`mergeq status` shows the error.

### Changes that cannot land

If the remote refuses a push, or a commit cannot be created, the leader splits the push to find the responsible change. It never splits a group. It retries that change alone,
`mergeq status` names it, and the changes that do not depend on it keep landing. It fails as `push_rejected`, with the error, after three failures with this evidence:

| Error | Evidence that the change is the cause |
| --- | --- |
| A `pre-receive` or `update` hook, or a check of the pushed objects | The remote accepts a probe: a commit that adds a small file, a copy of a recently changed file for each of the change's file types, or another pending change. A message such as `rate limit` or `temporarily` is tested six more times |
| Any other refusal, such as that of a `reference-transaction` hook | Another change lands directly after a refusal or a requeue (three, if the message suggests an outage), and the refusals go on for 15 s |
| The commit cannot be created | The commit of another change can, and the errors go on for 15 s |

A timeout, a full disk and a missing commit are never evidence. Such a change is retried until it lands or you cancel it. After 15 minutes it is requeued if others wait behind it,
and retried once an hour if others land.

Probes are pushed together with two conflicting refs below `refs/mergeq/hook-check`, so they never take effect. If the remote refuses them too, the branch is frozen, and all changes wait in their order.

No probe reaches a `reference-transaction` hook. If changes that are not paused wait behind such a change for 15 s, or 15 minutes behind an urgent one, it is *requeued*: it loses any urgency and moves to the end of the queue,
and they are built without it. It is still retried with its pass, and lands first if the remote accepts it. Until something lands, each further requeue waits four times as long. After that landing, the change fails once it has been refused for as long as it took, and at most 5 minutes.
A refused change that is alone in the queue waits for another one, or until you cancel it.
