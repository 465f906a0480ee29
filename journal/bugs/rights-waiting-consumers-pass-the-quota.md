# Kafka consumers that wait at the end passed their user's `read.rate` many times over

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** 40 consumers each got a message of 200 kB at once, under a quota of 50KB.

**Cause.** A fetch had its turn before its long poll, and was charged after it.

**Fix.** A fetch that finds the quota spent at its end takes another turn, which sets its size aside. Unless it is small, it drops its records meanwhile and reads them again.

**Test.** `KafkaQuotaTest.consumersThatWaitAtTheEndGetANewRecordOneAfterAnother`.

**Cost.** A throttled fetch can be read twice.
