# HTTP readers of large messages are closed although they never stand still

**Fixed.** Found by an independent test of the clients.

**How it showed.** On the smallest node, five of eight clients that read lines of 900 KB at a steady 300 KB/s were cut off.

**Cause.** A reader counted as standing still once one line had taken 2 s, whether or not its bytes moved.

**Fix.** It goes by the bytes that the socket takes, with the same two means as Weft's own protocol: `SocketBacklog`, and a limit on what the kernel holds unsent.

**Test.** `SlowHttpReadersTest` fails without the fix.

**Cost.** A moving reader keeps its line for as long as it needs, and others wait for that memory. The kernel shows progress in steps of 256 KiB, so a reader below about 130 KB/s still counts as standing. A finer step was not taken, since four trickling clients could then hold up all reads for minutes.
