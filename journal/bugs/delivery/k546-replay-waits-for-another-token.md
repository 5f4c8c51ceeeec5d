# K546: a group's replay waited for another token's bulk slot

An independent tester's plain subscriber got a late batch after 9 to 14 s. Its group had eight earlier streams of a token that also ran costly replays.

**Cause.** The replay chose one account among the group's first eight members, and waited for that account's only bulk slot.

**Fix.** It asks the least busy account of all members, and one more account after each 0.5 s of waiting. The first slot that is granted is used.
The tester's script now gives 0.00 s.

**Rejected.** One choice among all members fails for a member that joins during the wait, and at a tie. Asking every account at once would take a task
for each token in each round. Restarting the wait would lose the position in the queue.

Test: `test_replay_does_not_wait_for_the_bulk_slot_of_another_token`.
