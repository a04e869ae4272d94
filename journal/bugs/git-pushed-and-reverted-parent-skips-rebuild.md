# A change landed from a build with reverted content

A model, as tester, found it. One push held a pending parent and its revert. The child landed on its old build, and broke the mainline.

**Cause.** Only the push's net diff invalidated builds, and it was empty.

**Fix.** A mainline update also affects the targets of each change that it marks landed. That can cost a rebuild.

**Test.** `RevertedContentTest.buildsChildAgainIfOnePushAddsAndRevertsItsParent`.
