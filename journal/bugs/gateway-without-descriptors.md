# A gateway's users could take all its descriptors

**How it showed.** Under a low limit on open files, idle connections to the port for Bazel left the gateway unable to open a file or a connection of its own.

**Found by.** Reading the fix for [the same bug in schedulers](leader-without-descriptors.md).

**Cause.** The reserve was kept by `rpc.Gate`, and that port has its own server.

**Fix.** Both handshakes call `rpc.CheckRoom`, which refuses a socket in the last eighth of the limit, and logs what to raise.

**Cost.** One system call for each connection.

**Test.** `TestIdleUsersLeaveAGatewayADescriptor`.
