# The manual's step could not read a node's file

**How it showed.** `sudo -u quarry install /dev/stdin … < scheduler-1.json` failed with "Permission denied".

**Cause.** Opening `/dev/stdin` opens the file again, as the new user, and the file is private.

**Fix.** Root copies it, and `install` sets the owner.

**Test.** `TestTheManualsStepsPutANodesFileInPlace` runs the page's own lines.

**Cost.** None.
