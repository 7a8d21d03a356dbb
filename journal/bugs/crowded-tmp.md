# A mount below /tmp cost an overlay for each of its entries

**Fixed.** An overlay cannot cover a directory with a mount below, so a view covers that directory's subdirectories one by one. With 2,200 entries in `/tmp`, each try made 4,400 directories, and on a small disk there was no view at all.

Those entries belong to other programs. A temporary directory with a mount below now stays read-only, but for the project, the home and `$TMPDIR` inside it. Its top was read-only before too. A command that writes elsewhere in it cannot be tried, which ends in rule 6 or 7.

**Test.** `rules/mount_in_a_crowded_tmp`.

**Where the entries came from.** 1,900 were Quarry's own `quarry-trial*`. A build waits for its trials of tools, and each removes its directory, but a killed build cannot. The first trial of a build now removes the user's that are over ten minutes old (`TestOnlyAbandonedTrialsAreSwept`).
