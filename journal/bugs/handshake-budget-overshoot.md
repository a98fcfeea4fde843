# TLS handshakes overshot their CPU budget

**Found by** CI: `TestHandshakesStayWithinTheirShareOfTheCPU` measured 0.037 of the CPU against 0.030.

**How it showed.** The test failed 5 of 60 runs with one thread and 10 of 60 with two, and none with 32. It runs on a simulated clock, so the scheduler was not the cause. It takes its three loads in the order of a Go map.

**Cause.** Each connection was charged a moving average of the handshake cost, and the difference to its measured cost was never paid. When the cost rises, the average lags, and the limiter spends eight times the rise beyond its budget. That was 14 ms on a budget of 60 ms when the smallest share came first.

**Fix.** The next accept pays the difference, or gets it back. The sum of the differences is zero while the cost is steady, so the steady rate is unchanged.

**Tests.** `TestHandshakesThatCostMoreThanTheEstimateStayWithinTheBudget` fails every time without the fix. The test that showed the bug is unchanged, and passed 200 runs each with 1, 2, 3, 4 and 32 threads.
