# A silent submodule server delayed builds

Found by a model, as a tester of [the fix of stale tags](builds-submodule-tags-are-stale.md). Changes were pending after 66 s, against 6 s in release 0.4.

**Cause.** Each build listed a submodule's tags under a lock, so it waited for a silent server even if the mirror had the commit.

**Fix.** Such a build waits at most 10 s. The listing then continues in the background, and no build waits for it. After it fails, the next one gets 1 s.
A pause of one minute after each failure was tried first, and still cost one stall timeout a minute.

**Test.** `SubmoduleTagsTest`. **Cost.** With a server that needs over 10 s, a build can have the tags of the previous listing.
