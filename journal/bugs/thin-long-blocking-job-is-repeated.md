# A job that blocks for longer than the client's timeout is done two or three times

**Fixed.** Found by an independent test of the Python and Node.js clients.

**How it shows.** With a timeout of 6 s, a Python member did jobs 0, 1, 1, 2, 2, 3, 3, 4, with no error. Node.js did some three times.

**To stage it.** Let a lone member do each job in a blocking call that takes a second longer than `timeout`, and commit it.

**Cause, from reading the code.** The next message comes before the last commit's answer, so that request is under way through the job. Afterwards its timer fires although the answer lies in the socket, and the deadline allows no second attempt. The stream ends, which discards the commit of the job just done.

**Fix.** An attempt's timeout counts ten steps of the event loop's timer, and the time by which a step is late is added to the request's deadline.

**Test.** "a blocked loop is no timeout", in both clients' tests.

**Cost.** A program that blocks its loop takes longer to give a silent node up.
