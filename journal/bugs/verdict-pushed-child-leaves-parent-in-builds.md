# Builds kept the parent of a child that was pushed without it

`MainlinePropertyTest` found it with seeds 56 and 109, once other fixes had changed their commands.

**Cause.** Under rules version 4, a direct push can land a stack child before its parent. A build that included the child stayed valid, although its tree also had the parent.
If that parent was then held, creating the build's request again threw an exception or gave another order.

**Fix.** Such a landing invalidates the builds of every dependent that included the child.
