# One hour of 12,000 changes

## The question for separate machines

No run at the scale target had lasted over 25 minutes of real time. Do the heap, the threads, the descriptors or the disk space of a node grow in one real hour of 12,000 changes in 100 of 1,000 queues?
The run needs an hour of cores that nothing else uses. The smallest cluster is one machine of 8 cores for real git changes with short builds, and one of 4 cores for simulated builds of full length on 8,000 slots.
