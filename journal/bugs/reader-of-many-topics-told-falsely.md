# A reader of thousands of topics was told of a trim that had taken nothing of its own

**Fixed.** An independent test of readers suspected it from the code.

**Cause.** The question whether it had lost anything needed more memory than a node has for one, and the reader took the refusal for a loss.

**Fix.** The node counts the topics in parts.

**Test.** `WideResumeTest`.

**Cost.** One more round trip to the index for each part.
