# A conflict sometimes names the wrong change

The journal of release 0.4 admitted it, for 0.2% of the changes that fail for a conflict. It is open, and no fix was tried.

`conflicts_with` is the planner's estimate, given when it is at least 95% certain. With flakes, no finite number of builds makes it certain, so it can be removed or made rarer, but not made right.
The verdict does not depend on it. There is no test, because the same build results arise with either partner.
