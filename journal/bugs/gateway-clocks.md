# A wrong clock locked users out of a gateway

**How it showed.** A gateway that was five days behind refused new credentials. One that started under a leader eight days behind showed an expired certificate for an hour.

**Found by.** A tester of the connectors.

**Cause.** The gateway left dates to TLS and its wall clock. Its own certificate was dated by the leader's clock alone.

**Fix.** It judges expiry by the proven clock, as other nodes do. Every scheduler signs for a gateway, never from before its proven time. The gateway asks all of them every 30 s, and keeps the certificate that lasts longest.

**Rejected.** Taking the gateway's word for the date: a thief could then get a certificate that outlasts its revocation by years.
So [one case is left](gateway-under-slow-clocks.md).

**Tests.** `TestAGatewayWhoseClockIsBehindLetsInOnlyItsUsers`, `TestAGatewayRefusesAnExpiredPassOnlyOnceItIsSureOfTheDate`, `TestAGatewayKeepsTheCertificateThatLastsLongest` and `TestASchedulerWhoseClockIsBehindDatesAGatewayByWhatIsProven`.

**Cost.** A gateway accepts an expired credential until it is sure of the date. A scheduler that has yet to hear of a revocation still signs.
