# A table's identity

A restore knew a table by its name, and a merge by its number. A name passes to another table when one is dropped and made again, and a
number changes with every restore. So merges poured old records into new tables, kept dropped ones, and exited with 0 (bugs 725, 738 and 739).

| Option | Why it lost |
|---|---|
| The number, which every restore keeps | Two clusters give out the same numbers, and a dropped number is purged for good, so that no late put can land in another table |
| A random id, drawn when the table is made | No existing table or backup has one, and clusters of format 10 could not store it |
| The name, with a count of its drops | Two histories count alike, and the roster would keep every name for ever |
| **The birthplace: the cluster that first made it, and its number there** | Chosen. It takes no bytes until a restore or a fork moves the table, so every backup already has one |

Names still say where records go, since roles and programs go by names. The identity says how two tables of one name are related.

| The cluster | The merge |
|---|---|
| has the backup's number | compares revisions, as in the default table |
| lost the table with its roster | gives it its number back, and compares revisions. Records that other groups still hold under it are served again, and so are old handles |
| has dropped it | leaves it out, in a range at risk |
| has restored it since, or is another cluster | lists each difference, unless a client has changed the key since the recovery |
| has a table that the backup has dropped | takes the drop for a delete of the salvaged records, or lists them if [some may be later](bugs/824-undone-drop-removes-later-records.md) |

Revisions cannot be compared between two numbers, since other groups gave them out. So a merge that has touched such keys leaves a cutoff
that no backup has passed, and later merges list what differs.

Before format 11 a restored table gets a new identity and a new number. It then counts as one that was made again.

## What checks this

`merge_model.rs` makes, drops, remakes and restores tables beside increments and prunes, through two recoveries and a fork, and merges three backups
in each of their six orders. Its model has the last change of each key in each history. No merge may remove a record that nobody deleted, and until the
operator chooses a side, each key must have its later change or be listed. Its backups are made at rest, so it does not catch a race such as bug 717.
