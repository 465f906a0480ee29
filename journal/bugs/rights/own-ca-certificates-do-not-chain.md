# `weft certificate` made unusable certificates for some CAs that Weft had not made

**Found by** an independent test of the operator's tools.

**How it showed.** The CA named its key by a shortened SHA-256. The command succeeded, and TLS with the certificate failed, since it chained to no CA. No release had this fault.

**Cause.** The certificate named its issuer's key by a SHA-1 that the command worked out itself.

**Fix.** It repeats the name in the CA's certificate, if that has one.

**Test.** `OwnAuthorityTest`.

**Cost.** None.
