# A budget far above the load

## Problem

`fault-tests/run dead-worker` runs `peak` with a budget of 8,000, so that slots are free when a worker dies. After the fit of release 0.4 it failed: 1,149 of 3,130 paths
were not running again after 15 s. The budget was full at every kill. The median change had 4 running builds, but some had 150, and half of all builds were hedges.

The fit had lowered the price of a plentiful slot from 0.08 to 0.025. A replacement is worth only that price, so it waited behind builds that were worth slightly more.

## Options

`mergeq simulate peak --budget 8000 --hours 2.5 --seeds 1-3`. The first two columns are medians, and the last is the worst seed.

| Least price of a slot | p99 (minutes) | Build minutes per change | Most builds at once |
| --- | --- | --- | --- |
| Release 0.3 | 45.0 | 97 | 3,414 (median) |
| Constant | 40.7 | 271 | 7,977 (median) |
| Proportional to the charged slots beyond 800 | 41.6 | 149 | 5,469 (median); 7,855 in the fault test |
| With the square of the charged slots beyond both 800 and two builds per change | 41.4 | 130 | 7,855 |
| With their cube, up to the price of the last slot (chosen) | 41.6 | 113 | 3,604 |

The chosen rule costs 2% of p99 at such a budget, and saves 58% of the build time. It changes nothing up to a budget of 800, so the evaluation of the policy still applies.
The proportional rule first looked sufficient, because I read the median as the maximum.

Not built: a high value for replacements at any budget, which would displace better builds from a full one, and a limit per change, which would block a path that has just become likely.

## The fault test

With the cube, 2,359 paths ran elsewhere within 11.6 s, and one did not. A hedge of that path had already failed, and the change's failure awaited its confirmation, during which the
state machine accepts no planned build. The check predates that rule. It now exempts a path only if the change's last deferral, and the failure that its verdict cites, both precede the cancellation. A second reader had found the latter condition alone too broad.
