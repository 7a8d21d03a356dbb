# A cache directory that missed `cluster restore` passed for one with a new key

**How it showed.** A backup was restored on the same addresses, and the cache directories were started as they were. Older ones lost their pinned content within seconds. If the old cluster had retired a node's new name, that node said that its data might be deleted, where 0.8 had refused the directory.

**Found by.** A tester of the operator's tools.

**Cause.** Equal addresses were taken for a change of key, after which the new horizon and the stored list of members counted at once.

**Fix.** A directory that comes under another key waits as a restored one does, until every pin has been renewed on it. It is refused if the list that it would go by has another name at one of the file's addresses.

**Cost.** After a change of key, nothing is collected for a retention time.

**Test.** `TestAnOldDirectoryThatMissedARestoreKeepsPinnedContent` and `TestANewKeyHasTheNamesThatTheNodeHasHeardOf`.
