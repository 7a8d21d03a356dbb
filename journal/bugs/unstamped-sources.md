# Collection deleted what builds relied on

Two paths relied on blobs without stamping them.

**A sealed recipe.** The client only checked that the cache held what such a file refers to. If collection came just after, the accepted build had no sources. The client now retains all of it, and the ledger checks those receipts like an upload's. `TestAllBelowAnAdoptedRecipeIsRetained` shows it.

**A failed `--check`.** An entry was retained only once its rerun had agreed, yet `steps` lists it if that differs. It is now retained before the rerun starts. The hits that the check never came to are listed too, so a failed one walks them and retains them. `TestAFailedCheckRetainsWhatItComparedWith` and `TestAFailedCheckRetainsAllThatItLists` show it. A cancelled build needed [a fix of its own](listed-but-not-kept.md).

**Cost.** `--check` stamps before its steps run and not after, and a failed one walks its graph once more. Not measured.
