# Commands under sudo locked a node out of its files

**How it showed.** After `sudo quarry cluster update-files`, a node that runs as its own user could not read its file. `join --replace` and `cluster restore` did the same.

**Cause.** A file is replaced by a new one, which belongs to whoever writes it.

**Fix.** When root replaces a file, the new one gets the old one's owner and group. A file of root's that another group could read stays readable by it. `restore` makes a whole tree, so it refuses, and says to run it as the node's user.

**Test.** `TestRootLeavesANodesFilesToItsUser`.

**Cost.** None.
