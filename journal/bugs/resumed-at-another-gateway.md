# Behind a load balancer, one reset ended a Bazel build

**Found by** a tester of the gateway. Release 0.9 survived it.

**How it showed.** Two gateways stood behind a TCP balancer, as the manual advises. After one reset during uploads, Bazel exited with 34.

**Cause.** Bazel asks `QueryWriteStatus` on one connection, and sends the rest on the next. If that gateway lacked the start, it answered `INVALID_ARGUMENT`, after which Bazel never tries again. A gateway that had restarted, or had dropped the upload, did the same.

**Fix.** An offset within the blob that this gateway has not reached gets `ABORTED`. Only one outside the blob is invalid.

**A wrong guess.** That the code was all. Bazel takes its connections in turn, so the last upload of a build can ask one gateway and write to the other in each of its tries. So Bazel hears of a try's progress once. If it asks again with no write in between, it hears 0, and any gateway takes that. Telling every client so would break the protocol's rule that the answers never fall, on which a client that polls may rely.

**The other codes.** Bazel tries again after `UNKNOWN`, `DEADLINE_EXCEEDED`, `ABORTED`, `INTERNAL`, `UNAVAILABLE` and `RESOURCE_EXHAUSTED`. Each other code of the gateway was read. One more called a passing state invalid: an upload whose deadline ended while it waited for a decoder. It now has the code of its context, and no test of its own. The rest are about the request itself, a missing blob or image, or a credential.

**Cost.** If the answer to Bazel's question is lost on its way, that upload starts again.

**Tests.** `TestAnUploadEndsThoughBazelAsksOneGatewayAndWritesToAnother`. Two older tests demanded `INVALID_ARGUMENT` for such an offset, and now demand `ABORTED`.
