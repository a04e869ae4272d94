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
