# Builds shared the node's network

A model, as tester, ran a project whose test uses a fixed port. Concurrent builds collided, so valid changes failed, and a test reached
another build's server, so a defect landed. The manual had admitted the other consequence: submitted code reached the node's loopback services and a cloud's metadata service.

**Cause.** The sandbox had no network namespace.

**Fix.** Each command gets one. `slirp4netns` makes its outgoing connections, and `prohibit` routes cover link-local addresses. The command cannot
remove them, because its user namespace is a child of their owner. It starts only after `slirp4netns` has reported that it is ready, so no timeout is involved.

- The subnet is 198.51.100.0/24. The default, 10.0.2.0/24, is a common subnet of private networks, which it would hide.
- The sandbox's `resolv.conf` names the forwarder of `slirp4netns`, because a node's resolver is often on loopback or on the metadata address.
- Its `hosts` maps the machine's name to loopback, so that a test can listen on that name.
- Duplicating a coprocess's descriptors failed at first: Bash closes the duplicates on `exec`.
- Without access to `/dev/net/tun` a node refuses to start, and names the modes `none` and `host`. A silent fallback to either would give wrong verdicts.

**Tests.** `BubblewrapSandboxTest` covers the node's loopback in each mode, distinct namespaces and the routes. `SandboxIT` covers the refusal. The link-local rule is checked only
by reading the routes. In one manual run inside a private namespace, a command reached a test server and a resolver on that namespace's loopback, and not the server through the gateway's address.
Then 600 sandboxes, 48 at a time on four cores, all started and connected, and no `slirp4netns` was left.
The mode `isolated` has run only as root, because the test machine's `/dev/net/tun` has mode 0600. The tests with an ordinary account use `none`, or `host` where they cannot open the device.
As `nobody`, in a new clone of 081a7403, `./mergeq demo` passed. `cluster up` with a build command exited with status 2, and named the device, the packages and both other modes.
With `--sandbox-network none`, a C project's valid change landed and its defect failed.

**Cost.** On a busy machine, three alternating rounds of 20 empty commands took 45, 50 and 55 ms each with `host`, and 173, 164 and 173 ms with `isolated`.
Nodes need two more packages and the device. Commands have no outgoing IPv6, and do not reach a cache on the node's loopback.
