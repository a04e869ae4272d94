# An invalid users file breaks the client of release 0.4

Found by a model, as second reader. That client refuses a response with an unknown enum value, and the problem `credentials_file_invalid` is new.
While it lasts, every command of release 0.4 that reads the queue's summary fails, including `status`, `pause` and `backup`.

**Tried and undone.** Omitting that problem for callers with the JDK's default `User-Agent` worked. It served only old programs, and hid the problem from every other Java program.

Users gain from the new problem, so the changelog has an upgrade step instead.
