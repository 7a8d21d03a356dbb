# A gateway's users can take all its descriptors

Open. Found by reading the fix for [the same bug in schedulers](leader-without-descriptors.md).

**How it shows.** Under a low limit on open files, idle connections to the port for Bazel leave the gateway unable to open a file or a connection of its own. The shipped units set a high limit.

**Cause.** The reserve is kept by `rpc.Gate`. That port has its own server and TLS, and accepts connections without a bound.

**No fix has been tried.** Its handshake could refuse a socket in the last eighth of the limit, as a gate's does.

**Test.** `TestIdleUsersLeaveAGatewayADescriptor` is expected to fail. It passes with eight more descriptors than users.
