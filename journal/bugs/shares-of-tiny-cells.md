# In cells of one or two slots, shares miss the tenth

Open. Found by `chaos shares`, with three builders in three cells and steps of 2 s.

**How it shows.** Over 10 s, three users held 0.64, 1.17 and 1.09 of three slots, and 1.73, 1.81 and 2.28 of six. Each should be within a tenth of an equal part. With twelve slots they are. Only `--cells` divides so small a farm.

**Cause.** Each cell gives its slots to the users in turn, so the shares are equal in the long run. But the cells do not take their turns together. With five steps of a user in the window, one step more is a fifth.

**Tried.** Breaking a cell's ties by the slots that a user holds in other cells made it no better: 13 of 36 small farms missed, against 10 without. Cells hear of each other a second late, and then all favour the same user. Keeping more requests in the other cells' lines changed little too.

**What would mend it.** One line for the whole farm, which is what a farm of that size has by default.

**Test.** `TestThreeUsersShareThreeCellsWithinATenth/1`, in `internal/dispatcher`.
