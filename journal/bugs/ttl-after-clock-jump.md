# Time to Live deleted live items after a short jump of the clocks

**Found by** a model testing the manual's caveats.

**How it showed.** The clocks were 10 minutes ahead for 4 s. For the next 17 hours, an item with under 10 minutes to live was deleted at once.

**Cause.** Expiry used the [cluster time](../cluster-time.md), which follows a jump and never goes back.

**Fix.** Each read version also has a *confirmed time*: the voters' median without the forward steps of the last one to two minutes of store time. Time to Live, the retention of expired token buckets and the backup's horizon use it. The median alone would not save the items that are due while the clocks are wrong. Streams are trimmed by store time, and backup files already need their versions to be old too.

**Cost.** Two numbers in each reply of the leader. An outage looks like a step, so after one, items expire late by its length for up to two minutes. Five minutes was tried, and left an upgraded cluster's items too late. If most clocks are ahead for longer than a minute, items still expire by them until their correction.

**Test.** `TestTimeToLiveIgnoresAShortJumpOfTheClocks` and the two `TestShortJumpOfTheClocks...` tests in `test/backup`; `TestConfirmedTimeFollowsOnlyAForwardStepThatLasts` in `internal/kv`. `TestTimeToLiveIgnoresALongJumpOfTheClocks` in `test/backup` is expected to fail.
