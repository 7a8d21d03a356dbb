# A credential of the role `ci` charged its uploads to others, or to nobody

**Found by.** A tester of the operator's tools.

**How it showed.** CI added 250 of a cache's 300 MiB. `usage` showed 0 for it, and a user with 1 MiB was refused.
With `--user ada`, 14 commands that exited with 77 put about 135 MiB on her account, since a client uploads before the leader judges it.

**Cause.** A cache node listed the roles that pay for themselves, and believed the name that any other gave. The role `ci` came later, and was not added to that list.

**Fix.** The list is turned round. `Role.ActsForOthers` names those who may give a name: admins and the cluster's own processes. The scheduler asks it too. A later role pays for itself unless it is added there.

**Test.** `TestOnlyThoseWhoActForOthersChargeAnotherUser`.

**Cost.** CI now has a share of the cache like any user, and is refused first if it has added most. What it added before still counts as it did.
