# Real git changes on 800 workers

## The question for separate machines

Every run on the brief's farm had simulated builds. With real changes, 800 workers each clone the repository, and fetch from one git server for every build.
Do they drain `peak` through a power loss of the leader and pass `verify --strict`, and which gives way first: the git server, the workers' first fetch or the lander?

A worker with a mirror and a checkout of 100,000 files needs about 350 MiB of memory and 0.6 GB of disk, so one machine holds fewer than a hundred, and they would share their cores with the git server.
The smallest cluster has three coordinators, a git server, and 80 cores for the workers, which their memory sets.

Two replays with simulated builds repeat those of [Where the time goes](where-the-time-goes.md) on the same kinds of machines: does the faster rule for one-slot workers hold on a real cluster,
and does a fifth of the slots still idle at 2,400 changes an hour, where the simulator leaves 2% free?
