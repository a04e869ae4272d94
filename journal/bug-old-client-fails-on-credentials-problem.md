# An invalid users file broke the client of release 0.4

Found by a model, as second reader. That client refuses a response with an unknown enum value, and the problem `credentials_file_invalid` is new.
While it lasted, every command that reads the queue's summary failed, including `status`, `pause` and `backup`.

**Fix.** The client now sends `User-Agent: mergeq`. A caller with the JDK's default agent, `Java/VERSION`, gets the summary without that problem, as it did from release 0.4.
Reporting another kind would have been wrong, and a separate field would hide the problem from programs that read `problems`.

**Test.** `ExplanationRoutesTest.omitsAProblemOnlyForClientsThatCannotDecodeItsKind`.

**Cost.** Another program that uses `HttpURLConnection` sees that problem only if it sets an agent.
