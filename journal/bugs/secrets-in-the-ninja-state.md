# `.quarry/state` held secrets in clear

**Found by** a reviewer and a tester of CMake projects, before a release had it. A variable such as `GH_PAT` was [recorded](swap-undid-the-configured-environment.md) if any file of the generator's mentioned it.

**Cause.** Secrets were told by their names, and no list of names is whole.

**Fix.** All recorded variables are sealed with AES-GCM. The key is `~/.quarry/variables.key`, which only the user can read. The environment goes through SHA-256 before it enters a record's hash, since XXH64 can be run backwards.

**Rejected.** To record only what a try needs would still store a secret that the generator uses.

**Cost.** Without that key, as for another user or in a new container, no variables are known, and a swap in another environment takes `--redo`. The state has version 9. Version 8 opens, and the next build seals its variables.

**Test.** `cmake/secret_with_a_plain_name`.
