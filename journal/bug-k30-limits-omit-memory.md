# The limits omit some memory (open)

Found by a model. The memory limit omits builds and branch sizes, the limits on pending changes are approximate, a request of 30 MiB causes an election, and a build with over 8 MiB of
payloads is not sent until its dependencies are final. See [code-audit.md](code-audit.md) and [overload.md](overload.md).

No fix has been attempted, and no test shows it yet.
