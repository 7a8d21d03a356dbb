# An old version passes if it forms one number with the time

**Open.** A wrong answer, found while mending [its kin](version-joined-to-the-time.md). The generator writes `${VERSION}${NOW}`, and only the version's last number changes. The file stays old, with exit 0. So it does for any change within such a word of up to ten characters.

**Cause.** Two tries show which number varies, but not how many of its digits are the clock's.

**A way to a fix.** Compare with the text of the last try too, and replace a varying file whenever a source that the generator read has other bytes. That would rebuild more often.

**Test.** `cmake/version_and_time_in_one_number`, marked.
