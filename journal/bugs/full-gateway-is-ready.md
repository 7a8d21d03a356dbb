# A gateway that refused every new user said that it was ready

**How it showed.** Idle users held seven eighths of its descriptors. Each new handshake was cut, and `/ready` gave 200, so a load balancer kept sending users there.

**Found by.** A tester of [the gateway's reserve](gateway-without-descriptors.md).

**Cause.** Readiness asked only whether a leader answers.

**Fix.** It also compares the open files with the bound at which handshakes are refused. Idle users keep their connections.

**Test.** `TestAGatewayWithNoRoomIsNotReady`.

**Cost.** Each check lists the process's descriptors.
