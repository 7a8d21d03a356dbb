# A gateway kept what it could no longer use

**How it showed.** Under a steady load, a gateway's heap grew by half a MiB a minute for an hour.

**Found by.** [The soak](../soak.md).

**Cause.** Stamps and hits count only in their epoch, but stayed until their tables were full, at 864 MiB together.

**Fix.** The tables are emptied when the cluster's epoch ends, which each period does.

**Cost.** A small blob that arrived just before is read from the cache once more.

**Test.** `TestAGatewayKeepsNothingOfAnEndedEpoch`.
