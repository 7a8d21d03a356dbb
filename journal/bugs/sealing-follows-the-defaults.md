# What a recipe sealed to depended on the release's default variables

**Found by.** A tester of operating a cluster, and a reviewer of the design.

**How it showed.** 0.7 accepted a build with `--key`, whose step set `LANG=C.UTF-8`. After the upgrade, the same command exited with 2. And a trial client with a new default dropped that variable, which old builders did not add.

**Cause.** Sealing left out whatever equalled its own program's defaults.

**Fix.** It has its own list, which never grows. If a key is refused, the client seals the files as 0.7 did, and offers that if it differs. `TestARepeatedKeyGivesTheBuildOfAnEarlierRelease` shows it with the real 0.7 and 0.8.

**What would not do.** Sealing `env` as written: 0.8's keys would then be refused, and spelling out a default would change an identity.

**Cost.** A refused key takes a second sealing.
