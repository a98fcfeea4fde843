# Deeply nested requests took gigabytes of stack

Found by a model testing the store.

**Symptom.** Requests of 4 to 10 kB from a key with no rights took an API node to between 2.1 and 3 GiB.

**Cause.** The parsers of JSON, expressions and PartiQL recursed as deep as the request's length allowed, and a connection kept its grown stack.

**Fix.** Each has a depth limit. That of expressions allows parentheses around each of 300 operators. The same loads, from 400 or 1,500 connections, peaked at 399 to 859 MiB. Admission control still does not count a stack within the limits.

**Test.** `TestParsersLimitTheirDepth` in `internal/api/protocol`.

**Cost.** Deeper requests are refused. Every body is scanned once more before it is decoded.

**What the first fix broke.** A model testing the store found that PartiQL counted `NOT (` as two levels, and so refused 160 of them. Negations now have their own count, as in expressions. `TestNegationAndItsParenthesesAreOneLevel` shows it.
