# A briefly unreadable `ca.pem` kept a coordinator out

Found by a model, as tester. `NodeTransport` recorded a route before it had created the channel. It now records it afterwards, and a periodic task retries.

**Test.** `TransportTest.connectsOnceTheTrustedCertificateIsReadable`. The script passes. No cost.
