# Messages for a non-breaking space and a merge key did not name the cause

**Spaces.** YAML takes U+00A0 for text, so the error was about an unknown field or a later line. If a file fails to load, the message now names the first such space or zero-width character in an indentation,
or beside a key or a one-word value, followed by the original error. Replacing them silently was rejected, because a command may contain one on purpose.

**Merge keys** are refused by name. Supporting them was rejected: the commands that edit a configuration in place would have to follow aliases, and nodes of release 0.5 would read the same job file as invalid.

**Test.** `ConfigFileTest.namesFileLineAndField`.
