# `up --restore` left out cache directories

**How it showed.** Six cache nodes' directories were moved into a new local cluster, which started the default three. It said `ready`, and outputs were missing.

**Cause.** The restore looked only at the directories of the nodes that it was about to start.

**Fix.** It refuses, before it changes anything, while a directory under `data/` holds content that no new node would get.

**Test.** `TestRestoreLeavesOutNoCacheDirectory`.

**Cost.** None.
