# Commands claim only what they did

An outside review found several commands that exited with 0 after losing or skipping something. We then asked two questions of every command: can it say
"done" or "nothing was changed" falsely, and does it gather evidence and drop it? [bugs.md](bugs/unnumbered.md) lists what that found. These are the choices that it took.

**A partial backup has no format of its own.** Each part already says which keys it covers, so the gaps between a finished manifest's parts are exactly what was left
out, and a release that knows no partial backups refuses them. A refusal does not say reliably how far a dead range reaches, so `backup --partial` asks the groups
that serve for their extents. That list only says where to try next: a key is left out only after a refusal at the start of its gap. A partial backup cannot be
resumed. After a loss is accepted, the gaps would fill with nothing, and the backup would then look whole. `restore --merge` takes a range, so that filling
a gap brings back nothing that was deleted elsewhere.

**Text for keys is exact.** A fence that ends inside the time used to print padded with zeros, which divides parcel scans at the same place but not other keys. We could
have made only `scan`'s cursor exact. But ranges are also printed by `status`, `check` and `backup`, and people type those back too. So there is one notation, with a
property test that it reads back as the same bytes. Escaping every byte of a fence would be exact and unreadable, hence `TIME~LENGTH`.

**CSV.** The `csv` crate accepts any input by design, so the quoting of each row is checked separately. That is not enough: `"fragile` on one line and `9"` at the end of a
later one are valid CSV, and make one field of all the lines between. Forbidding line breaks in fields would refuse honest files. A row is refused instead if several of its
lines are records by themselves.

**A preview counts for three seconds.** An exact count of a range reads all of it. The leaves' own counts are estimates, and know nothing of which keys have dates. So the preview
scans, and says "at least" when it runs out of time or meets a range that is down. `expire` does not ask, since it names one depot and one time, and is meant for scheduled jobs.

**`cert revoke`** can know that a name was never issued only from the authority's directory. Without that at hand it still revokes, and says that it could not check, because
a revocation in an emergency must not wait for a file.

## Left as it is

- `bench` exited with 0 when requests failed but no answer was wrong.
- `check` ended by lifting its hold on moves, and so lifted an operator's too.

Both were [fixed later](bugs/44-small-false-reports.md).
