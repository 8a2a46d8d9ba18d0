package rightlink

import (
	"context"
	"iter"
	"time"
)

// FeedOptions say which changes a feed gives. The zero value gives every record, and then ends.
type FeedOptions struct {
	Keys Range
	// Depots selects nothing if it is empty and not nil.
	Depots []uint32
	// Cursor is that of an earlier update for the same keys.
	Cursor []byte
	// FromNow gives only later changes if there is no cursor.
	FromNow bool
	// Follow goes on until the context or the loop ends. Some updates are then empty.
	Follow bool
}

// An Update has some changes. Empty the Replaced ranges in your copy, store the Entries, and then keep the Cursor.
type Update struct {
	Replaced []Range
	// Deleted has the keys that were deleted one by one. Each is also among Replaced, as a range of its own.
	Deleted []Key
	Entries []Entry
	Cursor  []byte
	// HeldBack has the keys that could not be read. Without Follow, they are all in the last update.
	HeldBack []HeldBack
	// The updates up to this one have every change that was acknowledged before CompleteTo, by this computer's clock. It is zero
	// until each key has been asked about.
	CompleteTo time.Time
}

// HeldBack names keys for which the cursor stays where it was.
type HeldBack struct {
	Keys   Range
	Reason string
}

// Changes returns the latest state of every key that was written or deleted after the cursor, late uploads included.
// An error ends it, so call it again with the last cursor.
func (c *Client) Changes(ctx context.Context, options FeedOptions) iter.Seq2[Update, error] {
	request := c.request("changes").selectedKeys(Selection{Keys: options.Keys, Depots: options.Depots})
	request.bytes(options.Cursor).flag(options.Follow).flag(options.FromNow)
	return paged(ctx, c, request, func(page *fields) iter.Seq[Update] {
		return func(yield func(Update) bool) { yield(page.update()) }
	})
}

func (f *fields) update() Update {
	return Update{
		Replaced:   list(f, (*fields).keyRange),
		Deleted:    list(f, (*fields).key),
		Entries:    list(f, func(f *fields) Entry { return Entry{Record{f.key(), f.bytes()}, Revision(f.number())} }),
		Cursor:     f.bytes(),
		HeldBack:   list(f, func(f *fields) HeldBack { return HeldBack{f.keyRange(), f.text()} }),
		CompleteTo: f.time(),
	}
}
