# A gateway accepted TLS 1.2

**How it showed.** A client that offered no more got in.

**Found by.** A tester of changes to a running cluster.

**Cause.** The gateway and the client of Go's build cache named no least version.

**Fix.** Both demand TLS 1.3.

**Cost.** A client without TLS 1.3 is refused.

**Test.** `TestAGatewaySpeaksNoOlderTLS`.
