# Under `quarry meson`, a named pipe counts as a file

Open.

**Found by.** An audit of the journal.

**How it shows.** A project makes a pipe while it is configured, names it as a source, and removes it. Meson alone refuses that, and the generator passes.
Inputs hold no pipes, and one that stays fails the translation.

**Cause.** Meson is made to ask for a file's kind with `access`, so that the generator does not depend on each size. That call cannot tell a pipe. Call `meson` itself to avoid it.

**Test.** `TestMesonUnderQuarryTellsAPipeFromAFile`, expected to fail.
