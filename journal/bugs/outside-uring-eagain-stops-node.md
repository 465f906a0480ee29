# One EAGAIN from io_uring stops a voter

**Fixed.** Found by an independent reading of the kernel's documents, and shown with strace.

**Cause.** Every refusal of `io_uring_enter`, and every negative completion, was a failure of the disk. `EAGAIN`, `EINTR` and `EBUSY` only mean "not just now".

**Fix.** A refusal becomes a result like any other, and one place judges results. After those three the request is made again 2 ms later. One that never gets through is a hung disk, which is watched already.

**Test.** `BlockFileTest.aRequestThatTheKernelCouldNotTakeJustThenIsMadeAgain`.
