# A test counted the index's syncs as an edit's

**Found by.** A run of CI under load.

**How it showed.** `TestOneEditTakesOneSync` once counted three.

**Cause.** The test's. From about 4 s after its start, a node saves its index in the background, with two syncs. With a pause put before the edit, the test counted three, and the paths of the other two were the index's.

**Fix.** It counts every sync but those, and still demands exactly one.

**Cost.** None.
