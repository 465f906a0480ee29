# Eight separate brokers

**The question,** written before the run. In the simulator, and in namespaces on one machine, a link has a fixed rate and a packet costs nothing. On separate machines the traffic
takes the brokers' own processors, so a broker's capacity moves with its load, and each has a disk of its own. Does placement by capacity then still settle, and carry 85% of the links within 60 ms?
And do the one log and the new read path hold there through a killed and a paused broker? Eight brokers are the fewest on which the choice of replicas matters and for which 0.3 has figures.
