package rightlink

import (
	"context"
	"time"
)

// A Snapshot names the records as they were at one moment. To use one that another program has opened, set only its ID.
type Snapshot struct {
	// ID is what `rightlink scan --snapshot` takes.
	ID string
	// It has the writes with at most this Revision.
	Revision Revision
	Keys     Range
	// Gaps were down when it was opened, and can never be read at it.
	Gaps []Range
}

// OpenSnapshot opens a snapshot of these keys, which is kept for so long unless it is released. It has every write that was
// acknowledged before this call, and none that begins after it. No write waits for it.
func (c *Client) OpenSnapshot(ctx context.Context, keys Range, keep time.Duration) (Snapshot, error) {
	answer, err := c.read(ctx, c.request("open_snapshot").keyRange(keys).duration(keep))
	if err != nil {
		return Snapshot{}, err
	}
	return Snapshot{answer.text(), Revision(answer.number()), keys, list(&answer, (*fields).keyRange)}, nil
}

// KeepSnapshot keeps the snapshot for so long from now on, and reports whether it was still open.
func (c *Client) KeepSnapshot(ctx context.Context, snapshot Snapshot, keep time.Duration) (bool, error) {
	answer, err := c.read(ctx, c.request("keep_snapshot").text(snapshot.ID).keyRange(snapshot.Keys).duration(keep))
	return err == nil && answer.number() != 0, err
}

// ReleaseSnapshot frees the room that the snapshot's history takes.
func (c *Client) ReleaseSnapshot(ctx context.Context, snapshot Snapshot) error {
	_, err := c.KeepSnapshot(ctx, snapshot, 0)
	return err
}

// At returns a view of the client whose lookups, scans, counts and exports read at the snapshot, and which does not write.
// They give the same answers every time, or fail with [ErrSnapshotTooOld] or [ErrSnapshotGap].
func (c *Client) At(snapshot Snapshot) *Client {
	return &Client{c.connection, c.table, append([]byte{}, snapshot.ID...), true}
}
