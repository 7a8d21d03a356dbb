# Urgent transfers

**Problem.** On [1,000 builders](day-on-a-farm.md), storing took 0.06 s for configure's output, 0.04 s for an archive of 2.3 MB and 0.12 s for a program of 3.3 MB. A round trip there is 2 to 3 ms. A disk does 3,000 operations a second, of which a sync takes about 9, so 3 ms.

## What came in turn

| | before | now |
| --- | --- | --- |
| a small write | 1 round trip, the rest of another's sync, 1 sync; the slower of 2 nodes | the same, mostly at an idle disk; the second quickest of 3 |
| a write of two chunks | 1 round trip, packing, 1 round trip, checking, 2 writes to the disk, 3 syncs and the rest of another's | packing, 1 round trip, checking beside 1 write and 1 sync, 1 sync |
| a small read | 1 round trip; 30 ms more if the node stalls | the quicker of 2 nodes |
| a large read | 1 round trip; 50 ms more if the node stalls | 10 to 20 ms more |
