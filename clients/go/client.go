// Package rightlink is the Go client of Rightlink.
//
//	client, err := rightlink.Connect(ctx, "3f9c2e71b04ad856@10.0.0.1:7400,10.0.0.2:7400", rightlink.Options{})
//	if err != nil {
//		return err
//	}
//	defer client.Close()
//	_, err = client.Put(ctx, rightlink.NewKey(17, time.Now(), "1Z9"), []byte("belt 4"))
//
// A client runs the rightlink program as a child process, which goes straight to each key's leader, and retries through failures.
// So that program must be installed. The package itself needs neither cgo nor any other module.
//
// A call that fails returns a [*RefusedError] if it has changed nothing, and an [*UnknownError] if it may have.
package rightlink

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Options are a client's settings. The zero value suits a cluster without TLS.
type Options struct {
	// Timeout is for each key, or each page of a scan, retries included. It is 10 seconds unless set, and at most eight minutes.
	// A context's deadline can only shorten it.
	Timeout time.Duration
	// TLS is a directory from `rightlink cert issue`. Each new connection uses its files as they are by then.
	TLS string
	// Program is the path of the rightlink program, if that is not on the PATH.
	Program string
}

// A Client makes calls of one cluster. Goroutines may share it, and their calls then share its connections.
type Client struct {
	*connection
	// Each is nil unless this is a view of a table or at a snapshot.
	table, snapshot []byte
	isView          bool
}

// A connection is what a client and its views share.
type connection struct {
	address string
	options Options
	sidecar atomic.Pointer[sidecar]
	// It is held while a sidecar is being replaced.
	mutex    sync.Mutex
	isClosed bool
}

// Connect starts a client of the cluster at this address, as `rightlink init` printed it. It is no error if no machine answers
// just now, since each call keeps trying until its timeout. Keep one client for the life of a program.
func Connect(ctx context.Context, address string, options Options) (*Client, error) {
	if options.Timeout < 0 {
		return nil, invalid("the timeout is negative")
	}
	options.Timeout = min(cmp.Or(options.Timeout, 10*time.Second), 8*time.Minute)
	options.Program = cmp.Or(options.Program, "rightlink")
	first, err := startSidecar(ctx, address, options, false)
	if err != nil {
		return nil, err
	}
	shared := &connection{address: address, options: options}
	shared.sidecar.Store(first)
	return &Client{connection: shared}, nil
}

// Close ends the calls of the client and of its views. A write that was under way has an unknown outcome.
// Closing a view does nothing.
func (c *Client) Close() error {
	if c.isView {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.sidecar.Load().stop()
	return nil
}

// Table returns a view of the client whose every call is for the keys of that table. It asks a machine, so keep the view.
// Once the table has been dropped, the view's calls fail with [ErrNoSuchTable], even if the name is used again.
func (c *Client) Table(ctx context.Context, name string) (*Client, error) {
	answer, err := c.read(ctx, c.request("table").text(name))
	if err != nil {
		return nil, err
	}
	return &Client{c.connection, answer.bytes(), c.snapshot, true}, nil
}

// running returns the sidecar, or a new one if it has died.
func (c *connection) running(ctx context.Context) (*sidecar, error) {
	if current := c.sidecar.Load(); !current.hasEnded() {
		return current, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, &RefusedError{Message: "the client is closed. Nothing was changed."}
	}
	if c.sidecar.Load().hasEnded() {
		next, err := startSidecar(ctx, c.address, c.options, true)
		if err != nil {
			return nil, err
		}
		c.sidecar.Store(next)
	}
	return c.sidecar.Load(), nil
}
