# A coordinator without the optimizing compiler exited with a full code cache

**Found by** a model, once, in a long run under `-XX:TieredStopAtLevel=1`, which `mergeq demo` passes. It was not reproduced.

**Cause.** That flag lowers the default size of the code cache from 240 to 48 MiB. Workers always have it.

**Fix.** The launcher sets 240 MiB for coordinators, workers and jobs. That reserves only address space.

**Test.** `LauncherIT.nodeKeepsItsCodeCacheWithoutTheOptimizingCompiler`.
