# Bazel fails on an action with 30,000 declared outputs

**How it shows.** Bazel exits with 34, because a gRPC message exceeds 4,194,304 bytes.

**Found by.** The gateway's author.

**Cause.** Bazel keeps gRPC's default limit for what it receives.

**Why no gateway can mend it.** The API has an action's whole result in one message, with the path and digest of each declared output. It has no pages, and the limit applies after decompression.
Refusing such an action would only fail clients that take more. The files of a declared directory travel as a blob, and have no such limit.

**Test.** `TestBazelTakesAResultOfOver4MiB`, which is marked as a limit.
