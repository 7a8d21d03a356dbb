# `get` wrote a link as a plain file

**How it showed.** An output of kind `link` could be fetched only as a file that holds its target's name.

**Cause.** A digest does not say what it is, and `--as` had no word for a link.

**Fix.** `--as link`. Without it the result is still a plain file, as the help says: any short text could be a link's target, so nothing can be guessed.

**Test.** `TestGetWritesALink`.

**Cost.** None.
