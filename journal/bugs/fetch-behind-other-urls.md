# A fetch waited for another user's slow URL, and never tried its own

**Found by.** A tester who checked a record of clients' requests, by reading and then with real servers.

**How it showed.** A build whose own URL answered at once waited for another build's slow download of the same file, for up to an hour. That happened after a failover or a division, behind two other lists of URLs, and when the only free slot was in another cell.

**Cause.** All fetches of one integrity were one task, and other URLs were a special second attempt. That needed the first attempt's command, which an adopted one lacks. It allowed no third, and took only a slot that was free in the cell, with no place in line.

**Fix.** Each list of URLs is a task of its own, so it waits in line, borrows and is adopted like any step. When one starts, the others leave the line for 5 s at most. The first entry ends them all.
A hash of the URLs travels in the lease's origin, which builders of 0.10 send back too. A new field of the lease would have been lost by them.

The wait counts from the other's start, and not from the want. Otherwise two builds with different mirrors would download most files twice whenever their fetches had waited 5 s for slots.

**Tests.** `TestEachListOfURLsIsTriedAfterOnePatience`, `TestAnAdoptedFetchGoesOnAndHoldsUpNoOtherURLs` and `TestOtherURLsBorrowABuilder` fail without it. `TestFetchesThatWaitForSlotsDownloadAFileOnce` and `TestAFailedFetchLetsOtherURLsGoAtOnce` keep what held before.

**Cost.** 8 bytes in each task and attempt. A download that a cell of 0.10 began is not recognised when a newer cell takes over, so it may be made once more. A second list now takes a place at its server, and so can wait behind 16 other fetches there.
