# Groups defeated a build command that uses `HEAD^`

A model found it as a tester. With default settings, 7 to 9 of 12 defects of a burst landed as earlier members of groups.

**Cause.** A group's checkout had one commit for each member.

**Fix.** The worker replaces them with one commit on the build's base. It has their tree, all their messages and the last member's author.

**Other options.** A merge commit whose second parent has the members would keep each commit visible, but `git diff-tree HEAD` and `git show` print no files for a merge.

**Cost.** Three git commands for each group. A command that counts commits or reads only a subject sees one. Workers of release 0.6 keep the old checkout.

**Test.** `CheckoutContentTest.groupIsOneCommitOnItsBase`.
