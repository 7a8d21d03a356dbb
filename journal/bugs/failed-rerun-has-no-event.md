# A failed rerun has no event until its build ends

**Found by** a tester of the core's fixes. It is open.

**How it shows.** Under `--keep-going`, a step whose output was collected runs again and fails. `--events` shows it as running until the build ends. Release 0.10 told at once.

**Cause, as read.** It is the cost of [a fix whose bug was worse](excused-failure-returned.md). `mayExcuse` holds back every failure that the build might forgive.

**A fix to try.** Make the event once the evaluator has judged the failure.

**Test.** `TestARerunThatFailsHasAnEventBeforeItsBuildEnds` is marked.
