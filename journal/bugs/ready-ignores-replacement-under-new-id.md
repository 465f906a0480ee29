# Replacing brokers under new ids behind `/ready` loses messages

**Open,** and it has no test in the project yet.

**How it showed.** Three brokers were replaced in turn, each by a node with a new id, as soon as all running nodes were ready. That took 1.3 s each, before any repair. Then no disk had the messages.

**Cause.** The gate excuses copies on nodes that are down, so that one dead node takes no others out of service. A replacement under a new id leaves its predecessor down for good.
