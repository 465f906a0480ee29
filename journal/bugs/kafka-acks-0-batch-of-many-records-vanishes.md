# An `acks=0` batch of over 65,536 records vanishes

**Fixed.** Noted while testing the other fixes for `acks=0`.

**Cause.** One Kafka batch was one of Weft's, which holds 65,536 messages. A larger one was refused, and with `acks=0` nobody hears of that.

**Fix.** Such a batch is published in parts, in order. It needs no offset and is never retried, so it need not be atomic. With other `acks` it still gets `MESSAGE_TOO_LARGE`.

**Test.** `UnawaitedRecordsTest.aBatchWithMoreRecordsThanOneOfWeftsIsStoredInOrder`.

**Cost.** A compressed batch is expanded once for each part, which is at most about 36 times. If a later part is malformed, the earlier ones stay.
