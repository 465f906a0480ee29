# Direct readers on busy links are now and then over 50 ms behind

**Open.** It costs only time. Found by `SpreadReadersTest`, when a few more bytes in readers' reports had shifted its seed.

**How it shows.** Six readers fetch 40 MB/s each from eight brokers with links of 50 MB/s. At 678c245f9 the last was 56 ms behind, where the test allows 50. Seeds 1 to 5 give 56, 0, 17, 44 and 0 ms, and gave 6, 16, 17, 44 and 0 before the shift.

**Cause.** Not traced. The readers never subscribe, so the choice of heads plays no part.

**Test.** `SpreadReadersTest.noBrokerSendsMuchMoreThanItsShareToSixReaders`. It passes again since another shift in timing, which is no fix.
