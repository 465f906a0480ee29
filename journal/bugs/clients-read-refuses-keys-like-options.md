# `weft read` could not name a key that begins with `-h` or `-V`

**Fixed.** An independent test of the clients found it with `--key=-hK3q9`.

**Cause.** picocli refuses a value that looks like an option, even after `=`.

**Fix.** That check is off for a command line that has such a value after `=`. With it off always, `--key --last` would silently read the key `--last`.

**Test.** `OptionValuesTest`.

**Cost.** On such a line, another option's forgotten value is not noticed.
