# A slow link stopped a feed with a backlog

**Found by** a model testing the feed.

**Symptom.** Over 400 kB a second, a feed delivered 3 MB in 150 s while the link carried 60 MB.

**Cause.** A call was sent again after 1 s although its response was arriving, and each of the copies was canceled after 30 s.

**Fix.** An attempt times out only after 30 s without a byte. A call whose response is arriving is hedged from the budget of one in twenty pages, or after 30 s.

**Cost.** Without that budget, a page from one slow endpoint delays the feed by up to 30 s instead of 1 s.

**Test.** `TestSlowLinkDeliversABacklogWithFewRepeatedPages`.
