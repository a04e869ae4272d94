# Checkouts, fetch errors and logs of real builds

## Reusing a checkout

The git commands alone, on 200,000 small files with git 2.39.5, on 32 cores at a load average of about 50. The runs were
consecutive, not alternated.

| Step | Seconds |
| --- | --- |
| A new checkout | 7.9 |
| `git clean -ffdx` | 0.34, 0.33, 0.28 |
| Switching with `read-tree --reset -u`, the first choice | 1.10, 0.96, 0.91 |
| Switching with `reset --hard` | 0.56, 0.74, 0.65 |
| Switching with `checkout --force --detach`, chosen | 0.38, 0.27, 0.33 |

`git worktree` would show the mirror's URL to the build. An index that the build can edit would carry a `skip-worktree` bit,
and so a wrong file, into the next build. The worker therefore keeps its own git directory, and gives each build a copy.

A later reading found three ways in which a build could affect the next one. Each has a test in `CommandBuildExecutorTest`.

| Fault | Fix |
| --- | --- |
| `checkout` does not rewrite an unchanged file whose attributes changed. A change that sets `eol=crlf` was built without its effect, or left it to later builds | A new checkout if any `.gitattributes` differs |
| `git clean -ffdx` keeps a `.git` inside a tracked directory | One `find` before the clean. On 200,000 files it takes 0.22, 0.24 and 0.23 s, as long as the clean |
| A tracked directory stayed read-only | The same `find` |

The same reading found that the result could continue the log's last line, and that without protocol version 2 a commit that the
remote lacks counted as an outage, for ever. Both are fixed. One weakness remains: a worker that is paused for over 30 s and resumes
after a build's cancellation or timeout may report it as lost, because it counts the pause against the watchdog's response.

## An unavailable remote

Reporting a fetch error as lost would fail changes: builds that already run keep completing during an outage, which makes each
loss count against its change. Retrying forever would keep a change on the one worker that cannot reach the remote. The worker
retries for 2 minutes and then cancels the build itself, which the queue records as a loss that does not count.

## Logs

Logs in the Raft log would put up to 1 MiB per build in front of landing commands, and into snapshots. Logs on the worker
disappear with it. Neither was built. A log can be recomputed, so workers send it to every coordinator outside Raft, without
fsync. Only a failed build waits for a majority; a passed build is on the path to landing and does not wait.

## Exact rules and limits in release 0.6

### Checkouts

A worker keeps one mirror of each repository, and reuses one checkout per slot and branch. Before each build it removes every untracked or ignored
file, so keep build caches under `$HOME`. Unchanged files normally keep their modification times.

- The checkout has the whole history and the tags, a detached `HEAD`, and no remote. The queue's branch, also under `origin/`, is at
  `MERGEQ_MAINLINE_COMMIT`. With 100 tags or more, the tags are those of the change's submission or the latest direct push, or newer.
- The worker fetches submodules, unless they have `update = none`. It uses only URLs that the mainline's `.gitmodules` lists, because a change could otherwise
  read any repository with the worker's credentials. To add a submodule, put its `.gitmodules` entry in an earlier change. Its builds wait until that has landed.
  A new nested submodule needs such an entry too, with a path that does not exist, and so does one that has `update = none` on the mainline.
  If the server has pruned the mainline's commit of a submodule, the entries of that submodule's default branch count instead.
  A submodule at a local path must also be beside a local repository. If a submodule's server is down or needs over 10 s, a worker that has the commit uses the tags that it last fetched.
- No submodule or `.lfsconfig` may name another repository of the cluster, even on the mainline. To permit one, add its URL to `readable_repositories` of the repository that uses it.
  mergeq compares the last two segments of the path, on any host. It does not recognize a former name, so do not rely on this if the workers' account can read every repository.
- Git LFS files have their content, for which workers need `git-lfs`. Only the mainline's `.lfsconfig` can name another LFS server, so add that in an earlier change.
  If a change edits a submodule's `.lfsconfig`, that of the submodule's default branch applies.
- If the server of a submodule or of Git LFS keeps refusing a download for another reason than an outage, the builds are lost until the change fails as `builds_lost`.

### Logs

A log holds standard output and standard error. Beyond 1 MiB, it keeps its first 256 KiB and last 768 KiB. Every user of the cluster can read every log.

The worker sends the log to every coordinator when the build ends, so a build whose worker is killed has none. Each coordinator keeps
the newest 4 GiB of logs of failed builds and 1 GiB of others, including their test results, as gzip files under `build-logs/v1/` in its data directory. They are
not backed up, and you may delete them.
