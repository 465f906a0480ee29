# A node refused certificate files that TLS accepts

**Fixed.** Found by an independent test of everyday use. Two of the forms had worked in 0.5, so the upgrade stopped such nodes.

**How it showed.** A secure node exited with "is not a certificate in PEM format" if its certificate or the CA's had a byte order mark, or if one file held both the certificate and its key.

**Cause.** Three parsers read these files: Netty's for TLS, the JDK's for the key's id and the date of expiry, and Bouncy Castle's for `weft keys`. Only the first passes over what it is not looking for.

**Fix.** `Pem` hands every such file to Netty's parser, and the other two are gone.

**Test.** `CertificateFilesTest`, which also starts real nodes.

**Cost.** None.
