# A node's certificate with a second `OU` was refused

**Fixed.** Found by an independent test of release 0.5.

**Cause.** `SecureGate` read one `OU`. So with one's own CA, `/OU=eng/OU=weft-node` was no node, and the opposite order was one.

**Fix.** Any of a subject's units counts, as the manual says.

**Test.** `SecureGateTest`.
