package rightlink

import (
	"context"
	"iter"
	"strconv"
	"time"
)

// A Selection is the records that meet all the conditions that are set. The zero value is every record.
type Selection struct {
	Keys Range
	// Depots selects nothing if it is empty and not nil.
	Depots []uint32
	// At each depot, it has the times from Since up to but not including Until.
	Since, Until time.Time
	// Filter and KeysOnly are as in [ScanOptions].
	Filter   string
	KeysOnly bool
	// Consistent reads all records as of one moment, at a snapshot of the call's own.
	Consistent bool
}

func (m *message) selection(selection Selection) *message {
	return m.selectedKeys(selection).text(selection.Filter).flag(selection.KeysOnly).flag(selection.Consistent)
}

func (m *message) selectedKeys(selection Selection) *message {
	var depots []byte
	if selection.Depots != nil {
		depots = []byte{}
	}
	for place, depot := range selection.Depots {
		if place > 0 {
			depots = append(depots, ',')
		}
		depots = strconv.AppendUint(depots, uint64(depot), 10)
	}
	return m.keyRange(selection.Keys).optionalBytes(depots).optionalTime(selection.Since).optionalTime(selection.Until)
}

// Export returns the selected records as [Client.Scan] does, but reads several ranges at once.
func (c *Client) Export(ctx context.Context, selection Selection) iter.Seq2[Record, error] {
	return paged(ctx, c, c.request("export").selection(selection), (*fields).rows)
}

// A Count is the number of records of one depot, or of one hour there.
type Count struct {
	// HasDepot is false for the keys that are no parcel scan's.
	HasDepot bool
	Depot    uint32
	// Hour is when the hour begins, by the times in the keys.
	Hour    time.Time
	Records uint64
}

// Count returns how many records an export would find. The machines count them, and send no values.
func (c *Client) Count(ctx context.Context, selection Selection) (uint64, error) {
	counts, err := c.countBy(ctx, selection, "total")
	total := uint64(0)
	for _, count := range counts {
		total += count.Records
	}
	return total, err
}

// CountByDepot counts each depot that has records.
func (c *Client) CountByDepot(ctx context.Context, selection Selection) ([]Count, error) {
	return c.countBy(ctx, selection, "depot")
}

// CountByHour counts each hour of each depot.
func (c *Client) CountByHour(ctx context.Context, selection Selection) ([]Count, error) {
	return c.countBy(ctx, selection, "hour")
}

func (c *Client) countBy(ctx context.Context, selection Selection, grouping string) ([]Count, error) {
	answer, err := c.read(ctx, c.request("count").selection(selection).text(grouping))
	if err != nil {
		return nil, err
	}
	return list(&answer, func(f *fields) (count Count) {
		if depot := f.number(); depot != absentNumber {
			count.HasDepot, count.Depot = true, uint32(depot)
		}
		count.Hour, count.Records = f.time(), f.number()
		return count
	}), nil
}
