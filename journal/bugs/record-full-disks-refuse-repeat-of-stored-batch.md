# On full disks, the repeat of a stored POST is told that it is lost

**Fixed.** Found by an independent record of clients under faults, and shown twice on real processes. Release 0.6 has it too.

**How it shows.** A named publisher's batch, or a condition with an `Idempotency-Key`, is stored, and its answer is lost. The disks fill. The repeat gets 507, where the manual promises the first position. A plain batch with a key gets that.

**Cause.** Both find a repeat only by storing it again and asking the shard, and a broker refuses it before that. `RelaySender` and `KeyedSender` count only this request's copies as in doubt. Any lasting refusal of a broker does the same, such as a lowered `batch.max.bytes`.

**Fix.** A lasting refusal is passed on only once no earlier attempt is found. For a name, the node asks its shard what became of the sequence (`AskOutcome`), also when a topic cannot be created. For a condition, it searches the key's messages, as after a conflict.
If that gets no answer, the status is 504, with the refusal in its message.

**Tests.** In `NamedPublishersTest`, `aRepeatGetsItsPositionOnFullDisksToo` and `aBrokersRefusalIsPassedOnOnlyIfNoEarlierAttemptIsStored`.

**Cost.** One commit or one search for each refused request. Until the upgrade to 0.7 has ended, and while the reserve is used up too, a named publisher gets 504 in place of 507.
