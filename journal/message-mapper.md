# Mapping records to messages by name

## Problem

Ten codecs copied fields between the state machine's records and their Protobuf messages, and five event types copied the five
controls. A new control touched 22 files.

## Options

| Option | Outcome |
| --- | --- |
| Use the generated messages in `core` | Not built. The state machine would lose its typed ids and sealed interfaces |
| Generate the copies with MapStruct | Not built. Each subtype of a `oneof` would still need a declaration and a branch |
| Match components and fields by name at start-up | Chosen |

The schemas still define the formats, and no field number changed. A component or field without a counterpart throws when the
mapper is created, so `StoredFormatTest` fails the build. The rows of the control events had the same field numbers as their
commands, so one `ControlApplied` event replaced them without a change of format.

## Results

Decoding and encoding 10,000 random log entries and final changes of the old codecs reproduced every byte. Reflection costs time.
In one run on a loaded machine, a round trip took 8.9 instead of 3.6 microseconds for a log entry, and 28 instead of 16 for a final
change. A synced append takes about 250.

A new control now touches 11 files. A new change field touches 7 instead of 8, because the other copies are the public API's.
