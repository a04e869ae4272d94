# Browser sessions

## Problem

`mergeq web` printed the permanent token in a URL, and the page kept it in local storage. A user who signs in with a code
host has no permanent token at all. Every coordinator must accept a session, also without a quorum, because the page is
how an operator sees that the quorum is lost.

## Options

None was measured; the requirements decide.

| Option | Outcome |
| --- | --- |
| Sessions and links in the replicated state | Sign-out could revoke a session, but nobody could sign in without a quorum, and every sign-in would be a log entry |
| A signed link without any state | It cannot be single-use |
| Cookies | They need a defence against cross-site requests, and a browser sends them to every port of a host |
| An encrypted session token, and link codes in the issuer's memory (chosen) | No shared state. A code names its issuer, so another coordinator forwards it. A restart of the issuer invalidates its unused links |

The token is encrypted, not only signed, because it holds the hash of the permanent token that started it. That hash
makes the removal of a user end the user's sessions.

## Signing out

Signing out only cleared the browser's storage, so a copy of an administrator's session kept its rights for up to 7 days. Only the last
option was built.

| Option | Outcome |
| --- | --- |
| A command in the replicated log | It needs a rules version and a snapshot format for data that no verdict depends on |
| A time per user, before which sessions are void | It also ends the user's other sessions, and depends on the coordinators' clocks |
| A file on each coordinator, sent to peers when they are reachable | A coordinator that was down accepts the session until it catches up |
| That file as a grow-only set, written to and read from a majority (chosen) | Requests share one read for 0.5 s, and a sign-out waits that long before it answers |

A session is revoked by its nonce. A hash of the token would not do: Java's Base64 decoder accepts it with and without padding.
Without a majority, a session can still read its user and the coordinators' status, which the page needs to show the outage.

## Details that the manual omits (release 0.4)

Every coordinator serves the page at `/`. `mergeq web [ID]` prints a link that signs you in; it works once, within 5 minutes. You
can also paste your token, or sign in through the code host. The browser stores only a session, which lasts at most 7 days and ends
if your token is revoked. Signing out ends it on every coordinator, together with any copy, such as the session of the `mergeq login` from
which you opened the page. That needs a majority of the coordinators, and the page warns if none answered.

## Exact rules and limits in release 0.6

### The web page

A session lasts at most 7 days, and ends if your token is revoked or the cluster is restored from a backup. If you opened the page from a `mergeq login`, signing out ends that login too.

### Signing in

Members of that team are administrators. A user sees the queues of the connected repositories on that host that the user may read if they are private, or write if they are public.
A user with no such repository is refused. In a further repository, only writers can cancel their changes, and only a permission as its collaborator or team member counts. A session lasts up to 12 hours, and a revoked right ends within 30 s. While the host cannot confirm a session, its requests get status 503, so keep an
administrator's permanent token for outages.
