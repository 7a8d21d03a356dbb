// Package retain keeps in the cache all that a build needs or reports, and finds the steps to rerun for what is gone.
//
// To retain a blob for a build is to have it durable, with a stamp no earlier than the period before the
// build's acceptance. The horizon stays behind that until the build is forgotten.
//
// Invariants:
//   - What a step takes from hits is retained before it is sent to run. Everything is before the build waits or ends.
//   - Only a step's files may be taken on the word of its receipts, and only if it was recorded in the build's
//     period or later, and not backdated to before that. Trees are always walked, since an upload stamps only what its
//     sender has of them.
//   - What has been retained for one build serves all that were accepted no later. That is noted by period.
//   - A loss beyond the promises can undo a stamp, and a brief build may then write the blob again with an earlier one.
//     So whenever a build finds that a blob is there, it finds or makes its own stamp too.
//   - Merges and match lists are stored once in each epoch, and each period begins an epoch.
//
// A build fails with cache_unavailable after 60 s without progress at the cache. They must pass on a majority of the
// voting schedulers in turn, unless the leader sees that the cache nodes take no writes, or that two are lost. For a
// step's inputs, builders make five attempts, each until 30 s pass without progress, or only one if too few cache
// nodes take writes. It also fails after 60 s and five tries in which storing a step's outputs takes two sevenths of
// the retention time or more.
package retain
