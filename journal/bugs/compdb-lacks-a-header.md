# The commands of `compdb` lack a header that is generated among the sources

**Found by** a tester of daily work. It is open.

**How it shows.** The editor cannot find it.

**Cause, as read.** No such file is copied, and no `-I` leads to the copy.

**A fix to try.** Copy them, and add the copy's directory after each such `-I`.

**Test.** `compdb-lacks-a-header-generated-among-the-sources.sh`, in `test/known`, is marked.
