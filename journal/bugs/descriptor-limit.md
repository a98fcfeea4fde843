# A low limit of open files stopped a storage node

With a limit of 160, a node opened more tables than it could, and reopened its database again and again. Resident tables took half of the limit, and Pebble's file cache has at least 64 entries.

The first fix refused limits under 512. At 512, a node with 700 tables still failed once at its start: each shard of Pebble's file cache closes evicted files in the background, and queues up to 100 of them. Tables now leave 640 descriptors, and a node refuses a limit under 1,024 with a message that names it (`TestLowDescriptorLimitIsRefusedByName`). It accepts 1,023, to which Go's runtime raises a soft limit whose hard limit is 1,024 (`TestHardDescriptorLimitOf1024IsAccepted`).
