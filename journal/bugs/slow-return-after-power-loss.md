# The cluster served 1% of the peak for 15 s after a power loss

**Found by** a model injecting faults at the peak, in one run of b3752cb on separate machines. **Open.**

**Symptom.** After all store nodes lost power at the peak and started again, the cluster served 1% of it for 15 s. The nodes of a returning zone wrongly logged that they "cannot continue".

**Cause.** Unknown. The recovery has not been profiled.

**Test.** None. It has shown only at full size.
