# Secrets in uploaded test reports reached every reader of the queue

A model listed it from the manual's and the journal's known limits. A failure's message with a credential was stored and shown as it was.

**Cause.** Only workers masked reports.

**Fix.** `mergeq ci upload` masks each variable of its environment in messages. In names it masks values above 15 characters, and variables that are named like a secret,
because a name must stay stable. A raw upload loses its messages unless it has `messages=true`.

**Cost.** Messages also lose harmless values, such as the working directory.

**Limits.** A secret that only another step of the pipeline has is not masked, and neither is one in a name of a raw upload.
No mask can remove either: mergeq never has that value, so it is like any other text. Only dropping all messages and names would, and those are what an upload is for.
The CI's own log shows the same text.

**Test.** `EnvironmentMaskTest`, `CiRunRoutesTest.rawUploadLosesItsMessagesByDefault`.
