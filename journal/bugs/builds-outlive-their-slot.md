# A build outlived its slot on a suspended machine, or in a container

A model listed it from the manual's assumptions for P3.

**Cause.** The worker and its watchdogs counted the lease on the monotonic clock, which stands still while a machine is suspended. After it resumed, builds whose slots were long released
ran until a coordinator answered, or for up to 54 s.

**Fix.** Both count on `BootClock`, which adds the suspensions that `/proc/uptime` shows. A watchdog kills its build within 20 ms of the resumption, and the worker's session has lapsed before it
handles another message.

**Other options.** The wall clock would also show a hypervisor's pause, but each step of it by a minute would abort all builds.

**Cost.** One read of `/proc/uptime` for each reading of the clock.

## What remains

- **A clone with its memory, or a pause that the guest's clock does not show.** The guest has the same state and inputs as one that was never stopped, until it hears from a coordinator.
- **Containers.** The daemon starts them outside the build's processes, and nothing marks them as the build's. The default sandbox has no Docker socket, so this takes an operator's explicit path
  or `--sandbox none`. Refusing the socket without a further option would break such configurations and end no container. A proxy that labels containers was not built.

**Tests.** `WatchdogTest.treeEndsAfterASuspensionThatOutlastsTheLease`, which covers `/proc/uptime` with a file, and `BootClockTest`. No real machine was suspended.
