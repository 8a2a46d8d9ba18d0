package rightlink

import (
	"cmp"
	"context"
	"iter"
	"slices"
)

// A Record is a key and its value.
type Record struct {
	Key   Key
	Value []byte
}

// A Revision names the write that stored a value. Each later write of the key has a greater one.
type Revision uint64

// An Entry is a record with its revision.
type Entry struct {
	Record
	Revision Revision
}

// A Condition is what a write requires of its key. The test and the write are one step, however often the call is retried inside.
type Condition struct {
	isAbsent bool
	revision Revision
}

// IfAbsent requires that the key has no record.
func IfAbsent() Condition { return Condition{isAbsent: true} }

// IfRevision requires that the key's record has this revision.
func IfRevision(revision Revision) Condition { return Condition{revision: revision} }

func (m *message) condition(condition *Condition) *message {
	if condition == nil {
		return m.flag(false).flag(false).number(0)
	}
	return m.flag(true).flag(condition.isAbsent).number(uint64(condition.revision))
}

// Get returns the value of the latest write that was acknowledged before this call, or of a later one, or else [ErrNotFound].
func (c *Client) Get(ctx context.Context, key Key) ([]byte, error) {
	entry, err := c.Lookup(ctx, key)
	return entry.Value, err
}

// Lookup reads a record as [Client.Get] does, together with its revision.
func (c *Client) Lookup(ctx context.Context, key Key) (Entry, error) {
	answer, err := c.read(ctx, c.request("get").key(key))
	if err != nil {
		return Entry{}, err
	}
	if len(answer) == 0 {
		return Entry{}, ErrNotFound
	}
	return Entry{Record{key, answer.bytes()}, Revision(answer.number())}, nil
}

// GetMany returns the values in the order of the keys. A value is nil only if its key has no record.
func (c *Client) GetMany(ctx context.Context, keys []Key) ([][]byte, error) {
	answer, err := c.read(ctx, c.request("get_many").keys(keys))
	if err != nil {
		return nil, err
	}
	return list(&answer, (*fields).bytes), nil
}

// Put returns the record's new revision once it is on two disks. It takes effect at most once.
func (c *Client) Put(ctx context.Context, key Key, value []byte) (Revision, error) {
	return revisionOf(c.write(ctx, c.request("put").key(key).bytes(value).condition(nil)))
}

// PutIf stores the record only if its key meets the condition. Otherwise it fails with [ErrConditionFailed].
func (c *Client) PutIf(ctx context.Context, key Key, value []byte, condition Condition) (Revision, error) {
	return revisionOf(c.write(ctx, c.request("put").key(key).bytes(value).condition(&condition)))
}

// PutMany is much faster than one put at a time. It is not atomic, and its puts take effect in any order, even two of one key.
// An [*IncompleteError] names those that failed.
func (c *Client) PutMany(ctx context.Context, records []Record) error {
	request, size := c.request("put_many"), 0
	for _, record := range records {
		size += 2*lengthBytes + len(record.Key) + len(record.Value)
	}
	request.frame = slices.Grow(request.frame, size)
	for _, record := range records {
		request.key(record.Key).bytes(record.Value)
	}
	return failuresOf(c.write(ctx, request))
}

// Delete succeeds whether or not the key had a record.
func (c *Client) Delete(ctx context.Context, key Key) error {
	_, err := c.write(ctx, c.request("delete").key(key).condition(nil))
	return err
}

// DeleteIf removes the record only if it has this revision. Otherwise it fails with [ErrConditionFailed].
func (c *Client) DeleteIf(ctx context.Context, key Key, revision Revision) error {
	_, err := c.write(ctx, c.request("delete").key(key).condition(&Condition{revision: revision}))
	return err
}

// DeleteMany deletes each key. It is not atomic, and an [*IncompleteError] names the deletes that failed.
func (c *Client) DeleteMany(ctx context.Context, keys []Key) error {
	return failuresOf(c.write(ctx, c.request("delete_many").keys(keys)))
}

// DeleteRange removes the keys of a range whose two bounds are not nil, from left to right, in steps that each have the timeout.
// If it fails once some keys are gone, an [*UnknownError] says how far it got.
func (c *Client) DeleteRange(ctx context.Context, keys Range) error {
	request := c.request("delete_range").require(keys.Start != nil && keys.End != nil, "a range to delete needs a start and an end")
	_, err := c.write(ctx, request.keyRange(keys))
	return err
}

// ScanOptions change what a scan returns. The zero value gives every record, in ascending order.
type ScanOptions struct {
	// Reverse gives the same keys, greatest first.
	Reverse bool
	// Limit is the most records to return, unless it is zero.
	Limit uint64
	// Filter has the machines send only the records that pass it, such as `parcel ^= 1Z and .belt >= 4`. Put text that you have
	// not written yourself into it with [encoding/json.Marshal].
	Filter string
	// KeysOnly leaves every value empty.
	KeysOnly bool
}

// Scan returns the records of a range in order, each at most once, with all that were acknowledged before it began. It is no
// snapshot. If it cannot read on, it ends with an error and has skipped nothing, so scan again from the last key.
func (c *Client) Scan(ctx context.Context, keys Range, options ScanOptions) iter.Seq2[Record, error] {
	request := c.request("scan").keyRange(keys).flag(options.Reverse).number(cmp.Or(options.Limit, absentNumber))
	return paged(ctx, c, request.text(options.Filter).flag(options.KeysOnly), (*fields).rows)
}

func (m *message) keys(keys []Key) *message {
	for _, key := range keys {
		m.key(key)
	}
	return m
}

func revisionOf(answer fields, err error) (Revision, error) {
	if err != nil {
		return 0, err
	}
	return Revision(answer.number()), nil
}

func failuresOf(answer fields, err error) error {
	if err != nil {
		return err
	}
	if failures := list(&answer, (*fields).failure); len(failures) > 0 {
		return &IncompleteError{failures}
	}
	return nil
}
