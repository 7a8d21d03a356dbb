# Simultaneous hits each read everything back

**How it showed.** On MinIO, 16 hits at once of an output of 3,000 small files took 44 to 76 s, and one alone 2.4 to 4.3 s. Another user's small build took 2 to 4 s meanwhile.

**Found by.** A tester of the fix for [rot in a bucket](rot-in-a-bucket.md).

**Cause.** Only the readings of large objects were shared, so each build made two requests for each small file.

**Fix.** A cache node numbers the questions that ask it to read back. A question takes the outcome of any reading that began after it came. If an earlier one is under way, it waits, and shares the next. An outcome is dropped once no open question can take it.
Each reading has its own measure of progress. With that of its question, two questions that wait for each other would seem to get on while the bucket stalls.

**Rejected.** Joining any reading that is under way. It may have fetched its bytes before the build was accepted. Dropping an outcome with the question that made it. Slower questions would read again. That was wrongly blamed for up to 684 reads in the test below, whose cause was that the wait for one reading counted as a stall of the next.

**Tests.** `TestQuestionsThatComeTogetherShareTheirReadingBack` allows 400 reads for 16 questions about 200 blobs, which took 3,200. `TestAQuestionTakesNoReadingThatBeganBeforeIt` fails if the numbers are ignored.
In one run on MinIO, the 16 hits took 8.0 to 8.4 s, and one alone 7.2 s. In a later one they took 1.7 to 1.8 s, and one alone 2.2 s. The machine was busy, so only the ratios count.

**Cost.** A question may wait for one reading that it cannot use. A node keeps a small record for each object that it has read since its oldest open question came, up to a million.

**Still open, with no test.** Reading back stands in one line with all other reads, and in those runs the small build took 6.3 and 0.6 s.

**Long objects** of over four chunks were at first shared as before, so a question could join a reading midway, and miss damage to the chunks that had been read. It now helps that reading to its end, and shares the next. Hits that overlap so take up to twice as long, and any number of them read the object twice. `TestQuestionsThatComeDuringALongReadingShareTheNext` shows both.
