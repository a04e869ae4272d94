# One pool for all test classes

**Problem.** CI took 24 minutes on 32 cores. Maven tests a module before it compiles the dependents, so the longest classes of
seven modules ran one after another, in 6 JVMs each. The goal was 12 minutes.

## Where the time goes

Release 0.5 under Surefire and Failsafe, with one JVM per class. A subreaper counted the CPU time of all descendants. Two to four classes
and some compilations shared 5 cores, so the durations of the cluster tests are too high.

| | Count | Sum of durations | CPU time | Longest |
| --- | --- | --- | --- | --- |
| `*Test` | 258 | 2,876 s | 2,983 s | `FailureIsolationTest`, 192 s |
| `*IT` | 44 | 3,703 s | 6,017 s | `GiteaRulesIT`, 336 s, and `GiteaIT`, 326 s, each with 784 s of CPU |
| `models/check` | 41 | 872 s | 764 s | |
| Compilation and lint | | 168 s | | |

The tests therefore need at least 281 s on 32 cores, and only the compilation must precede them.

## Options

| Option | Result |
| --- | --- |
| More Maven threads or forks | Not built. The order of modules remains: the longest classes of `git`, `worker`, `verification`, `coordinator`, `cli` and `fault-tests` add up to 986 s |
| Compile, then one Maven per module at once | Not built. It has no common limit and no common order |
| Surefire in a last module, with `dependenciesToScan` | Not built. All tests would share one class path and one working directory. Two SLF4J providers would meet, each test dependency would be declared twice, and a cluster would count like a unit test |
| A scheduler that starts JUnit's console launcher for each class | Chosen. A class keeps its module's class path and directory. A JVM costs about 1 s of CPU |
| Pin each class to its own cores | Not built. A cluster needs 2 cores on average, but more while it starts |
| C2 in Maven's JVM | 633 s of CPU for the compilation, about twice that of C1. Its duration was not comparable, because other work shared the cores |

The size of the pool came from scheduling the measured durations, longest first:

| Slots | Slots per `*IT` | Duration | Busy cores: mean, peak |
| --- | --- | --- | --- |
| 12 | 1 | 548 s | 16, 20 |
| 16 | 1 | 411 s | 22, 27 |
| 24 | 1 | 336 s | 27, 37 |
| **24** | **2** | **433 s** | **21, 34** |
| 24 | 3 | 605 s | 15, 34 |

Sixteen equal slots look as good, but allow 16 clusters at once instead of 12, and waste half of the cores on the unit tests at the end.
Free cores matter: `FaultScheduleIT` failed when it shared 5 cores with another cluster and a compilation. On 2 cores the pool has one slot.

No class was split. The two longest fit into the pool's duration, and each is an ordered sequence on one deployment.

`./mvnw verify` must skip Surefire while `-pl MODULE test` must not, and a Maven profile cannot depend on the goals. So a regular expression
matches the goals, the user properties and the projects. Any `-D` option selects Surefire, which passes such properties on to the tests.

`models/check` was expected to be short, but took 13 CPU minutes in 2 jobs, with a barrier after each model. It now has one queue and half of the cores,
and starts during the compilation. So does the installation of the tools, which takes about a minute.

## Collisions

- **Directories.** Tests write only to `@TempDir` and other unique temporary directories. Each class has its own jqwik database. Tests that scan
  the machine's processes match a unique path or argument.
- **Ports.** `LoopbackPorts` reserves a port for one minute. After that, the port of a stopped node looks free, so each running `*IT` has
  a range of its own. Unit tests share the default range, and rely on the reservation. Selenium picks ChromeDriver's port by itself.

## The same tests

Release 0.5 ran 3,912 cases of 1,667 methods under Surefire and Failsafe. Their XML reports were compared with the pool's, at a later commit:

| Run of the pool | Result |
| --- | --- |
| JUnit's dry run, all classes | All methods were found, except 7 that other commits had renamed, moved or replaced, and 9 of a parameterized class, which a dry run does not expand |
| A real run on 5 cores, shortest first, stopped with the 41 longest classes left | No method had fewer cases. That class ran all 20 of its cases, and the only missing methods were 6 of those 7 |

In that run, with one cluster at a time, most `*IT` classes took 50 to 80% of their durations in the first table.

## On 32 cores

The first complete `.ci/run` with the pool took 639 s in a fresh clone, with the Debian packages installed and some compilations running beside it. It ran 4,476 cases.
The longest class, `FailureIsolationTest`, took 380 s.

## Memory

On a virtual machine that returns free memory to its host, the first access to 1 GiB took up to 10 s. Test JVMs therefore have a young generation of 96 MiB; its gain was not measured by itself.
A soft heap limit of 200 MiB for the coordinators failed: Shenandoah then collected without pause, each idle coordinator took 1.5 cores, and the load average reached 267.

## Charging what a class uses

With two slots for every `*IT`, the load reached 48 on 32 cores. A class with Gitea, Buildbot or a browser uses more than that, the twelve longest started in the same second, and `models/check` could still be running.

The pool now samples each class's CPU time once a second, and records it beside the duration. A class is charged its mean number of busy cores: rounded for a `*Test`, and rounded up, but at least two, for an `*IT`.
Integration tests start 2.5 s apart, and the pool starts after the model checks.

| Option | Result |
| --- | --- |
| The CPU time of the children that the JVM has waited for | Not built. `cluster up` detaches its nodes, so it misses most of a cluster |
| A weight in an annotation | Not built. It would be a guess, and would go stale |
| Start a class only while the load average is low | Not built. The average lags by a minute, and the order would differ from run to run |
| Sample the process tree, and keep following orphans | Chosen |

The first run took 947 s, with every `*IT` charged three slots for lack of a record. The load average stayed below 30 while clusters ran, and reached 36 among the short unit tests at the end.
The classes used 13,100 s of CPU time. The busiest clusters use four cores, such as `GiteaRulesIT`, `GitFaultsIT` and `TokenRotationIT`.
With those records, the load average stayed near 30 or below.
