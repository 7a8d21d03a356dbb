# An old version passed if it formed one number with the time

**Found** while mending [its kin](version-joined-to-the-time.md). The generator writes `${VERSION}${NOW}`, and only the version changes. The file stayed old, with exit 0.

**Cause.** Two tries show which number varies, but not how many of its digits are the clock's.

**Fix.** Quarry knows when the tries ran. It looks for that time in the word, in seconds since 1970 or as a date and time of day, and all around it must be equal. It costs nothing.

**Rejected.** To replace a varying file after every change of a source would refuse builds whose commands hold the time.

**Tests.** `cmake/version_and_time_in_one_number` and `cmake/version_after_the_time`.
