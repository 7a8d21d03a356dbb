# Loans of over 1 GiB never arrived, and no other step could borrow either

**Found by.** A reviewer of the design, by reading, and then a tester of limits.

**How it showed.** 1,600 steps with 0.8 MB of link targets each waited for a builder of another cell. It ran nothing, and neither did another user's small step. Both hosts were busy, and no log had a warning.

**Cause.** All that a cell had for another in one turn was one message, and each request has its whole task. The receiver ends a stream past 1 GiB. That passed for a broken link, so the next stream got the same message.

**Fix.** Requests, leases, claims, audits and reports go in parts of about 1 MiB, or one step alone. A builder's leases are divided in the same way, since they had the same limit.
The sender now refuses a message that cannot be encoded or is too large, and logs that, on every stream. Between cells, the steps that it asks room for or leases then fail with `limit_exceeded`. No input is known that still leads there.

Sending only a step's size with its request would spare the lender's memory and the link. But the lender chooses the builder by the inputs, and lenders of 0.10 need the task.

**Tests.** `TestNoMessageBetweenCellsGrowsWithTheNumberOfLargeSteps`, `TestAStepThatCannotBeSentToAnotherCellFails`, `TestPartsOfLoansLeaveOutNoField` and `TestLargeLeasesGoInPartsThatAddUpToTheMessage`.

**Cost.** The size of each lease is worked out once more. A small request still waits behind the large ones on its stream, which has no credit. On the other streams, a message that cannot be encoded is logged, but may still be made again.
