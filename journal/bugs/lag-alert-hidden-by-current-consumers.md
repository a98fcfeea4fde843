# Current consumers hid a stuck one from the lag alert

Found by a model testing the deployment. A webhook feed was 88 s behind, and `LaminaConsumerLag` stayed inactive beside four current feeds.

**Cause.** The rule took the 99th percentile over the pages of all the table's consumers, and a stuck feed reads one page in 2 s.

**Fix.** The rule also fires if any page in each two minutes, for five minutes, is over 5 s late.

**Cost.** One subquery. The summary no longer has the lag, which the status shows.

**Test.** `TestAlertsFireWhenExpected`.
