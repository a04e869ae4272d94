# Refs and tags

## Problem

`git ls-remote HEAD refs/mergeq/fence` sends no prefix to the server. With a million pull refs it took 1.3 s, and the leader ran it every
10 s and twice per landing. Every build also fetched `refs/tags/*`.

## Listing refs

| Option | Result |
| --- | --- |
| `ls-remote --heads` | Not built. It grows with the branches, and omits the fence |
| Fetch `HEAD`, and remember the default branch's name | Not built. If the default changes to a branch with the same commit, a landing goes to the old one |
| Speak protocol version 2 directly | Not built. It would repeat git's handling of SSH, proxies and credentials |
| A fetch that matches nothing, whose response is read from `GIT_TRACE_PACKET` | Chosen. 13 ms with a million refs, in one run |

The trace's format is not documented, so anything but a complete listing in ASCII falls back to `ls-remote`.

`benchmarks/run landing --files 1000 --changes 1 --rounds 1`, in three alternating runs on four cores:

| Remote | Release 0.3 | Now |
| --- | --- | --- |
| No pull refs | 0.86, 0.70, 0.56 s | 0.79, 0.67, 1.06 s |
| `--pull-refs 1000000` | no result within the run's 45 s, 13.4, 12.8 s | 9.8, 10.0, 9.9 s |
| Also `--hide-pull-refs` | 5.4, 5.4, 6.5 s | 2.1, 2.1, 2.1 s |

A landing still grows with the refs, because a push has no protocol version 2 and the server advertises every ref that it does not hide. A
bare `git push` took 4.8 s, and 1.4 s with `receive.hideRefs`, in one run each. A client of git cannot avoid that.

## Tags

A build must find the tags of an ordinary clone, and git's protocol has no digest of them. Someone must therefore list them after each
submission, or a tag that was pushed before it can be missing.

| Option | Assessment |
| --- | --- |
| List for every build | Kept below 100 tags. A change has about five builds |
| Reuse a listing for some seconds, or let the leader poll a digest | Not built. Both miss a tag that was pushed just before the submission |
| List at submission, and store the digest and the time in the change | Chosen. A worker lists only if its tags have another digest, and it has not listed them for this or a later submission |

A direct push can bring a tag that the mainline then needs, which no submission has seen. A worker therefore also lists after a commit without
mergeq's trailer. Repeating a failed build whose tags were stale was rejected: where every landing is tagged, a defective change would never fail.

A test shows that the listing is skipped. The bytes were not measured, and those of a submission now grow with the tags.
