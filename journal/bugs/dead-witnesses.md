# Removing two dead cache nodes hung without a word

**How it showed.** With two of three or four cache nodes dead, `remove --force` for both printed nothing and never ended. Nor did `add-cache`. With two of five, `--force` took a second.

**Cause.** A change of members needs most of the witnesses, and the call waited for them inside the ledger. The manual's advice for two dead nodes mentioned neither that, nor `--force`.

**Fix.** The command now names the dead witnesses, and says to start one, on an empty directory if need be. The change then goes on. `TestARemovalSaysThatItWaitsForDeadWitnesses` shows both.

**Rejected.** Going on without them: a scheduler with an old disk relies on the witnesses to hear of a newer list.

**Cost.** None.
