# A code owner's approval of an earlier commit counted

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

The owner's approval was never compared with the head. See [the full account](hosts-code-owner-comment.md).
