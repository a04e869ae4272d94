# Start-up time of client commands

`mergeq status` took about 0.5 s against a limit of 0.6 s. A class-load log showed 170 picocli classes loading from the
jar although a dynamic class archive was in use. A static archive includes them.

| Option, by itself | Mean of 8 runs, load average 58 | Kept |
| --- | --- | --- |
| Dynamic archive | 890 ± 90 ms | |
| The same, without picocli's SQL and time converters | 779 ± 109 ms | No: too close to the noise |
| Static archive | 645 ± 68 ms | Yes. Creating it takes about 3 s, once |
| Static archive with G1 | 749 ± 67 ms | No |

Two more changes were not measured by themselves: training on successful responses instead of errors, and initializing
Jackson and the URL handler on other threads (`ClientPreloader`).

All three together, for `./mergeq status` against three local coordinators, on an otherwise idle 32-core AMD EPYC. The
versions alternated, with 15 commands in each run.

| Version | Median of each run | Slowest command |
| --- | --- | --- |
| Before (30e2642) | 506, 478, 498 ms | 586 ms |
| After | 391, 401, 396 ms | 444 ms |

Pinned to two cores of a busy machine, the means were 497, 517 and 537 ms for an older build, and 462, 438 and 464 ms
after. The guess that archiving picocli would remove its 0.2 s was wrong: about 0.16 s still pass between `Main` and the
command's class, which include annotation proxies. Building the command model without annotations is untried.

## Details that the manual omits (release 0.4)

The first command after an installation takes a few seconds longer, because it caches its classes in the installation's `lib` or
in `~/.cache/mergeq`.
