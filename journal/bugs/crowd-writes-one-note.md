# A crowd of writes to one key made a sound bucket fail runs

**How it showed.** Forty builds on SeaweedFS, with no fault, took up to 88 s. Builders dropped runs with "no progress for 30s", so steps ran twice.

**Found by.** The recorded check, before the release.

**Cause.** When a period began, every call on every node wrote the [note of a renewal](renewal-hands-rot-on.md) for itself. SeaweedFS lets writes of one key through in slow turns. Its counters showed up to 573 writes waiting, and in one span of 5 s it finished two.

**Fix.** Each node's note has a key of its own. A node looks for it first, and its calls share that look and the write, as they always shared the write of the blob. Marks take the same way.

**Test.** `TestACrowdThatRenewsABlobWritesNoKeyTwice`, in which 40 callers wrote the note 40 times.

**Wrong guesses.** Repeated readings, the anchor's check, and the background passes. While builds stood still, no read was waiting.

**Cost.** A `HEAD` for each renewal. [The counts](renewal-hands-rot-on.md#measured) from before and after are beside those of 0.8.

**Limit.** The three owners of a blob can still write its copy at once, as in 0.8.
