# A starved cluster is unavailable (open)

Found by a model. A cluster without enough CPU, or far past saturation, is unavailable or runs no builds. See [cpu-starvation.md](cpu-starvation.md) and [overload.md](overload.md).

No fix has been attempted, and no test shows it yet.
