# A starved cluster is unavailable (open)

Found by a model. A cluster without enough CPU, or far past saturation, is unavailable or runs no builds. Nothing is lost, and it recovers with the load.

**Without CPU** no fix exists: an answer needs a majority to run. [Adaptive timeouts](cpu-starvation.md) removed the elections. With 48 busy loops on the cluster's two cores, requests then failed on their deadline of 3 s, and a longer one only moves that point.

**Past saturation** three rules for shedding were [measured](overload.md). None kept the slots full at 1,200 submissions a second, 360 times the scale target, because refusals themselves take the CPU.
Refusing before the linearizable read would refuse the retry of an accepted id. A rate limit in front of the coordinators avoids it.

`known-bugs/k38-starved-cluster.py` shows the first case: it lets a coordinator run for 10 ms of every 2 s. The second depends on the machine, and has no test.
