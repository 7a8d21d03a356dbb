# Cells returned to followers behind narrow links

**Found** by running an old scenario with three cells. A build of 600 tiny steps is accepted, and both followers then receive 32 kbit/s. The build must end within 150 s. With one cell it did so in three runs of three, and with three cells in one of four.

The leader rightly took over the followers' silent cells. But a follower behind a narrow link is up and synced, so once its bar had passed, it got a cell again. That cell was silent 10 to 17 s later, and the leader also lost its quorum twice. The leader knew only whether its own link was narrow.

**Fixed.** A scheduler now tells the others that its link is narrow, and then gets no cell. The scenario passed four runs of four, with no move to a follower. Those runs had more processor time than the failed ones, so their times do not compare.

A narrow follower already announces a long delay to the cache, and the leader could have gone by that. But a busy machine can measure such a delay too, and its cells would then move for nothing.

The suite checks only the choice of hosts. Its schedulers share one process, which has one link.
