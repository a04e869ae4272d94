# The size of the archive

The unpacked archive had 123 MiB, of which 58 were RocksDB's native libraries for 13 platforms. The limit was 75 MiB.

| Option | Size | Kept |
| --- | --- | --- |
| Only Linux with glibc, on x86-64 and AArch64 | -49 MiB | Yes. A Maven property keeps all, and a coordinator without its library names that property |
| Also musl and macOS | +16 MiB | No |
| No `proto-google-common-protos`, which only gRPC's `StatusProto` uses | -2.7 MiB | Yes |
| RocksDB's own jar for one platform | | No: version 8.8.1 has none for AArch64 |

The result is 72.5 MiB. `./mergeq` in a checkout keeps all libraries, so that it runs on a developer's Mac.
