# Under `quarry meson`, a named pipe counted as a file

**Found by** an audit of the journal. A project makes a pipe while it is configured, names it as a source, and removes it. Meson alone refuses that, and the generator passed.

**Cause.** Meson was made to ask for a file's kind with `access`, so that the generator does not depend on each size. That call cannot tell a pipe.

**Fix.** It asks the directory's listing, which has kinds and no sizes. A listing is kept until Meson starts a program, or removes or moves a file.

**Cost.** The generator now also runs again when a directory with sources gains or loses an entry.

**Test.** `TestMesonUnderQuarryTellsAPipeFromAFile`.
