# A large message counted as silence

**How it showed.** A report that took over 4 s to arrive got its builder dropped. The next hello held the same report, so the builder never came back, and the step went on to do the same to the next.
A lease that took over 3 s made the builder hang up, five times, and the step ended as `builder_lost`.

**The cause.** Both ends heard only of whole messages. A report past gRPC's limit could not be sent at all, and only the receiver checked its size.

**The fix.** The streams to builders and to evaluators carry pieces of 16 KiB, and each piece on a builder's stream is a sign of life. The hello names leases only, and reports follow it in batches of about 1 MiB.
The builder turns a report that is too large into `limit_exceeded` itself.

**Tests.** `TestAMessageOfAnySizeArrivesWithSignsOfLife`, `TestPiecesOfAReportAreSignsOfLife`, `TestLargeReportsGoOneByOneAndTooLargeOnesNever` and `TestWorkOutlivesAStream`.

**Cost.** One more copy of each message. Not measured. A large message still holds up the others on its stream.
