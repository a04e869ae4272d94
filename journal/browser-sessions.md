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
makes the removal of a user end the user's sessions. The cost is that signing out does not revoke a copied session.
