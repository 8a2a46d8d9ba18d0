# Dropping a table so that its name can be used again

A machine looks a table's name up in its own copy of the roster, since tables must serve while the roster's group is down. So a machine that has missed a drop and a creation
takes the name for the old table, and a put that it confirms is erased later (bugs [701](bugs/701-put-into-a-dropped-table.md) and [702](bugs/702-crash-undoes-a-table-drop.md)).

| Option | Why it lost |
|---|---|
| A lease on the catalogue, as for retention | Tables would stop a few seconds after the roster's group did |
| Ask the roster's leader at each lookup of a name | The same. And a gateway looks a name up ten times a second for each connection |
| Wait until every machine has the drop on disk | One machine that is down would block the name, although every group serves |
| Wait until a majority of each group has it in its roster | The member that lacks it can be elected, and judges writes by its own copy |
| Log only the roster's edition in each group | A leader with an older roster would have to refuse every table until it had caught up |
| **Log the dropped tables in each group, and hold the name until all have** | Chosen |

A group's log has the numbers of all dropped tables, as ranges, with the edition that they are from. There are hardly more ranges than live tables, however many have been dropped.
A later edition replaces an earlier one and is not added to it, because a recovery of the roster's group may lose a drop, and the table must then serve again in every group.

The roster holds the name, and not the command, so that a restore and an older command obey it too. The groups report by petitions, which may go round a broken link.
A group that is founded after the drop is not awaited. It opens only after its leader has had a later roster, and that leader logs the drop in its first tick.

`table drop` exits with 4 while a group is awaited. Exiting with 0 and a note would have kept more scripts working, but a stopped group serves the table again if it starts while cut off, and 0 would say that it cannot.

These options were judged by reasoning, and only the last was built.
