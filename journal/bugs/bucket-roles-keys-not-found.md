# A node cannot take an AWS role for its object store, though the manual says that it finds keys as Amazon's tools do

**Fixed.** An independent test of object storage suspected it from the list of jars.

**How it showed.** A profile with `role_arn` failed with "the 'sts' service module must be on the class path". Web identities need that module too. The library's default chain passes over such a failure, and goes on to the machine's role.

**Cause.** The library loads these modules by name, so nothing pulled them in.

**Fix.** Ship `sts`, `sso`, `ssooidc` and `signin`, with the library's smallest HTTP client for their calls.

**Test.** `StoreKeysTest` fails without the fix. It only builds a role's provider: no role or login has been tried against a server.

**Cost.** 2 MB of jars.
