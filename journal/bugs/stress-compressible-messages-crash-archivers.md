# Very compressible messages in many kept topics ran one archiver after another out of memory

**Fixed.** Found by an independent test of small nodes under stress.

**How it showed.** 128 kept topics each got 1 MB of zeros, and the log was trimmed. Two nodes ended.

**Cause.** A `FileWriter` counted its compressed bytes, but kept the buffers and the compressor of its largest section. So the job never stored a file, and kept all writers open.

**Fix.** A writer frees those at the end of each section. The job also stores a file whose tables have grown as large as a file may be.

**Test.** `ArchiverMemoryTest`. Its node's buffers grew by 48 MiB before.

**Cost.** The buffers grow anew for each section.
