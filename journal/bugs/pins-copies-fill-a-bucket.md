# A large pin's own copies keep a bucket past its quota

Open. Found by a tester of the cache.

**How it shows.** With one pin of 55% of a bucket's quota, the bucket was past that 94% of the time, and builds waited. At 10% it never was. Nothing is lost.

**Cause.** A stamp in a bucket is a copy in the period's folder, and a folder goes only as a whole. So a pin has three or four copies at a time.

**No fix has been tried.** Older copies could go at once, but they are what a renewal goes back to when the newest has rotted.

**Test.** `TestARenewedBlobTakesItsRoomOnce` is expected to fail.
