# Notifications

## Problem

An engineer learned of a failed or held change, and an operator of a broken mainline or a problem, only by looking. Outgoing webhooks
must arrive at least once across a failover, with a stable id, while a dead receiver delays nothing and its URL stays out of the log.

## Design

The event log is the backlog. Each receiver has a replicated cursor and one thread on the leader, which sends in order and then commits
the cursor: after at most a second of deliveries, or once a minute if it only passed filtered events. An idle cluster commits nothing.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where is the backlog? | An outbox in the replicated state grows with a dead receiver, and the state machine would need the filters | The event log, which keeps 20 million events on disk |
| Where is the cursor? | In a local file, a new leader either repeats days of events or loses some. Like sign-outs in the history, a rewritten row would not match its snapshot | In the cluster's state. The commands need rules version 5, so the leader refuses them while a 0.5 coordinator remains |
| Where are the receivers? | In the log, they would be in every backup | `notifications.yaml` beside each coordinator, reloaded twice a second. Only names are replicated |
| What removes a receiver? | Its absence from the leader's file: one coordinator with an old file would silently delete the cursor. Comparing the file's time with the cursor's breaks with `cp -p` | `mergeq notifications discard`. Until then every coordinator that lacks the receiver shows a problem, also a follower, so before a failover |
| How does a problem survive a failover? | Problems are each coordinator's memory, with their own start times, so the id would change and an ended one would be lost. A new event type would have reached the planner, the checkers and the audit | The leader records open problems, and keeps an ended one until all cursors have passed it, or 1,000 later ones exist |
| When does a problem end? | At once: every failover would notify again, as would each flap | After 5 minutes of absence |
| When has the mainline recovered? | `mainline_verified` also follows a direct push to other targets of a mainline that is still broken | The event `MainlineRecovered` replaces it if the breakage ends. The API shows `recovered: true`, and the number of events stays the same |
| Which statuses are retried? | Slack says not to retry `invalid_payload`. But receivers also answer a wrong secret with 400, and dropping would lose every notification until somebody noticed | All, after 1 s to 1 minute, or `Retry-After` up to an hour. `discard` skips a backlog |
| Which signature? | GitHub's covers only the body, so a request can be replayed forever | Standard Webhooks: id, time and body. Its test vector is a unit test |

## What Slack's documentation says

- "Formatting text for app surfaces": `&`, `<` and `>` must be escaped, and only those three are decoded. `mrkdwn: false` turns off the other markup of `text`.
- "Rate limits": incoming webhooks allow one message a second, with short bursts, and then answer 429 with `Retry-After` in seconds.
- "Sending messages using incoming webhooks": an error's body is a code such as `channel_is_archived`. Only a body of that form is shown, because other servers repeat the URL's path.
- Slack's clients report truncation at 40,000 characters, and split messages from 4,000. The summary is cut to 700 characters before escaping, which multiplies by at most five.

Nothing was sent to Slack itself. The documentation does not say what happens to the body's further top-level fields; none has the name of one of Slack's arguments.

## Limits

- Holds of ordinary scheduling (`unverified`, `deferred`, `graph_extended`) are not sent, because they can affect every change. Neither is a `parent_held` that one of them causes.
- A broken mainline can hold hundreds of changes, and Slack then needs minutes. A second receiver for the mainline's events does not wait for them.
- A cluster and each queue have one problem of each kind, so a second failing receiver causes no second notification.
