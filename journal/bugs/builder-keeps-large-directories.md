# A builder kept every version of a large directory

**Found by** a tester of the limits.

**How it showed.** 1.7 GiB after 800 versions.

**Cause.** A small parent kept a large child alive, long after the table had dropped that.

**Fix.** The light entries begin a generation whenever the heavy ones do. `TestSmallParentsDoNotKeepEveryLargeDirectory` shows it.

**Cost.** Beside such directories, small ones are fetched again sooner. Not measured.
