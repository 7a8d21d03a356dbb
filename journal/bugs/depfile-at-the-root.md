# A test wrote its depfile to `/d`, and failed now and then

**How it showed.** CI failed once in `language/directory_of_a_depfile`, with `quarry: open /d: no such file or directory`. The same commit had passed three times.

**Cause.** The script's manifest said `$out-deps/d`. A dash is part of a ninja variable's name, so that is the empty variable `out-deps`, and then `/d`.
Both edges thus shared one depfile at the machine's root, and each removed it when it ended. The script never tried what it was named for.

**Fix.** It says `${out}-deps/d`, and demands both directories. It now fails on the fourth version for the right reason, and passed 20 times of 20 on this one.

**Cost.** None.
