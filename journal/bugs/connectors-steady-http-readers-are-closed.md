# HTTP readers of large messages are closed although they never stand still

**Fixed.** Found by an independent test of the clients.

**How it showed.** On the smallest node, five of eight clients that read lines of 900 KB at a steady 300 KB/s were cut off.

**Cause.** A reader counted as standing still once one line had taken 2 s, whether or not its bytes moved.

**Fix.** It goes by the bytes that the socket takes, with the same two means as Weft's own protocol: `SocketBacklog`, and a limit on what the kernel holds unsent.

**Test.** `SlowHttpReadersTest` fails without the fix.

**Cost.** A moving reader keeps its line for up to a minute, and others wait for that memory. The kernel takes more only in steps of 256 KiB, so at first a reader below about 130 KB/s still counted as standing. Now the node also asks the kernel when it last sent data, which needs epoll. So that a trickle holds no line for ever, each 8 MiB must leave within a minute while others wait.
