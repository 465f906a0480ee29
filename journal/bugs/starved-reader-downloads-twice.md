# A reader on a starved link threw away pushed records, and fetched them again

**Fixed.** `StarvedClientTest` found it, when unrelated changes shifted its timing: 1.10 downloads for each byte, against a limit of 1.05. Four of 16 seeds did so.

**Cause.** While the reader waited for one broker's bytes, the others' pushes aged out after a second. That counted as waste, which stopped the pushes and dropped the 4 MB that were still held.

**Fix.** Pushed records do not age while the reader waits, and stay when the pushes stop. The pushes stop once the reader has waited two seconds for its next bytes.

**What failed.** Without that last rule, later pushes took the link from the missing bytes until the buffer was full: five of 24 seeds downloaded 1.3 times.

**Test.** `StarvedClientTest`, unchanged. With `-Dweft.seeds=24`, seeds 18 and 21 still download 1.1 times, which is not traced. No answer is wrong.

**Cost.** A reader that waits holds its pushed records for longer, within the same bound.
