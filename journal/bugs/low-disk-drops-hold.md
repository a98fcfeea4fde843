# A short outage left a gap on a disk that was 81% full

Found by a model testing the store.

**How it showed.** A 90 s outage of the location left a gap, although the log was about 20 MB. The status was HEALTHY.

**Cause.** A log node held nothing for the backup below 20% of free space, or 4 GiB, and added that reserve to the documented limit. The status warns only below 15%.

**Fix.** The documented limit applies by itself, and the reserve is the status's threshold.

**Test.** `TestSmallLogIsHeldUntilTheStatusWarnsOfDiskSpace` in `internal/store`.

**Cost.** A held log can come 1 GiB closer to the free space at which commits are refused.
