# How many times does the code declare?

**Problem.** Release 0.3 declared 452 times and rates, and the features of 0.4 took that to 520. Many were one idea declared again,
such as a `RETRY_NS` of 200 ms, and nothing kept one timeout above another in a different module. The aim was 226. They are counted by name:

```sh
git grep -hE "static final (long|int|Duration) \w+(_NS|_MS|_S|_TICKS)\b" -- '*/src/main/*.java' | wc -l
```

| Option | Result |
| --- | --- |
| One home for each idea, used where both the meaning and the value are the same | Chosen. `Times` has 27 constants, and the count fell to 397. No value changed |
| Also round near values to the same one, such as pauses of 250, 300 and 400 ms | Not tried. It changes how failures are met, and shifts every seeded test, so each needs its own measurement |
| Write multiples of a tick where they are used | It lowers the count, and loses the name and the reason |

**The wrong guess** was that most were repeats. About a quarter were. Most of the rest are thresholds of one algorithm, such as those of
credit, elections and slow peers, and go only with their mechanism. About 20 are rates, units or offsets of fields whose names end alike.

`ArchitectureTest.theTimeConstantsDoNotMultiply` fails if the count rises.
