# A key went back to the build that `--again` had replaced

**Found by.** A tester of the core, and the tester who records clients' requests, each by reading and then with a script.

**How it showed.** A keyed build failed. `--again --retain 1s` gave the key a new one, which passed and was forgotten first. The key then gave the old failure, or exit 2 for a mended recipe.

**Cause.** A key named the newest of its builds that was not forgotten, and its row went with the build that it named. Both assumed that builds are forgotten in the order of their ends, which `--retain`, `batch_retention` and pins undo.

**Fix.** Under protocol 11 a key's row stays until its first build is forgotten too, and a build that is older than the row never answers. A new build of such a key gets an id of its own, since the first must stay readable.

**Rejected.** *A mark in the replaced build's record.* It needs a new field and a rewrite of a finished record, and misses what was replaced before the upgrade.

**Tests.** `TestAReplacedBuildNeverAnswersForItsKey`, `TestAKeysRowGoesWithTheLastOfItsBuilds` and `TestALogOfProtocol10KeepsItsRulesForKeys`.

**Cost.** One more look-up of a row for each build that is accepted or deleted. No format changes. A row that 0.10 has already deleted cannot be brought back, so such a key names its old build until that is forgotten.
