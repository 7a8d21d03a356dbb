# Two commands dropped settings

**How it showed.** The file from `add-scheduler` had neither `audit_share` nor `max_builds`, so both lapsed as schedulers were replaced. `join --replace` undid addresses that had been edited by hand, although it says that it keeps a file's settings.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** A new member's file took only `bucket` from a peer's. `join` wrote the cluster's list over the file's.

**Fix.** A new scheduler takes both settings from a peer's file in the directory. Within one cluster, `join --replace` keeps the file's addresses, as `update-files` does, and names those that differ. At first it did not with `--json`, as a tester of the fix found.

**Cost.** `join --replace` no longer corrects an address that is out of date. If the nodes have moved, it succeeds, and later commands exit with 69 until the file is edited.

**Tests.** `TestANewSchedulerTakesTheClustersSettings` and `TestAReplacedCredentialKeepsTheFilesAddresses`.
