# Bug 436: of two histories, the older could serve

A review of the manual found this among its stated limits. When most machines had been restored from images and a later disk returned, only the machine that had started last stood aside. The others went on giving older answers and taking writes, which deepened the fork.

Both machines of such a meeting now stand aside. Each answers the heartbeats of the processes that it knew with the order to do the same, so it spreads through both sides (`machine/identity/rivals.rs`). A process that starts later is not told, since a restart is how an operator chooses.
A machine that a recovery overlooked still stops nobody, because an operator chose that recovery.

The cost is that one such disk stops the whole cluster. The finding is not stored, so a side whose nodes all restart serves again until it meets a restarted node of the other.

`a_roster_of_another_history_neither_spreads_nor_is_replaced` and the case `03-roster-of-another-history` expected one side to serve, and now demand that neither does.
