# A file of an earlier configuration was taken for a source

**How it showed.** A project stopped configuring a header into the build directory. The old one stayed, and still shadowed another. A fresh directory would not have had it, and `quarry ninja` said nothing.

**Found by.** The search that opened the round.

**Cause.** The generator also runs without Quarry, and lists none of what it writes.

**Fix.** For each such file that an edge uses, the state counts how often the project's build files and templates name it (`abandoned.go`). If a regeneration lowers the count and leaves the file untouched, it is in doubt.
The generator then runs without it. If it does not come back and an edge looks for it, the build fails and names it.

**Tests.** `file_of_an_earlier_configuration`, in `test/ninja/testdata/rules` and `meson`.

**Cost.** One more regeneration when a count falls. A file that is configured only once, behind a cache variable, is refused until it is touched. Not measured.

**Rejected.** Doubting all that the generator has not looked at again. It also keeps the results of its checks and what it has fetched, so ordinary projects would be refused.
Configuring a second directory needs the user's first command and environment, which CMake does not keep, and would repeat its downloads and its writes among the sources.

**Open.** The file is still a source if no build by Quarry used it while it was configured (`rules/file_of_an_unseen_configuration`), if the count stays, as for a computed name or a `file(WRITE)` behind an option,
or if the build directory is not separate.

**Outcome.** Gone with the guesses at owners. A file of unknown origin in the build directory makes its reader unverified, and any other is a source. See [the new rules](../ninja-rules.md).
