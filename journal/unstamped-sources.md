# Collection deleted what builds relied on

Two paths relied on blobs without stamping them.

**A sealed recipe.** The client only checked that the cache held what such a file refers to. If collection came just after, the accepted build had no sources. The client now retains all of it, and the ledger checks those receipts like an upload's. `TestAllBelowAnAdoptedRecipeIsRetained` shows it.

**A failed `--check`.** An entry was retained only once its rerun had agreed, yet `steps` lists it if that differs. It is now retained before the rerun starts. `TestAFailedCheckRetainsWhatItComparedWith` shows it.

**Cost.** `--check` stamps before its steps run and not after. Not measured.
