# `remove` called a running gateway absent

**How it showed.** It exited with 0, and the gateway went on serving. `quarry_nodes` left gateways out too.

**Found by.** A tester of the operator's tools.

**Cause.** Any name that was no member's was taken for a builder's.

**Fix.** `remove` forgets a gateway that has stopped, and refuses one that is up. `drain` and `undrain` say that it is a gateway. The metric counts them.

**Cost.** A change for an unknown name waits up to 0.8 s, so that a new leader has heard from the gateways that serve.

**Test.** `TestOnlyAGatewayThatHasStoppedIsRemoved`.
