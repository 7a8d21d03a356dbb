# A new key beside an empty disk got no leader

**How it showed.** One of three schedulers had a new disk at a change of key. All nodes were up, and waited for each other.

**Found by.** A tester of changes to a running cluster.

**Cause.** The empty scheduler ignored every peer whose disk came from another key.

**Fix.** A scheduler without a log hears anybody. Its deafness had also kept two empty disks from founding beside one old ledger, so that is now a rule: if any disk brings a ledger along, most must.

**Cost.** None.

**Tests.** `TestANewKeyNeedsNoOverruleAfterAWrongFileOrBesideAnEmptyDisk`, and `TestNewKeyFoundsNothingUntilTheVolumesAreThere` for the rule.
