package rightlink

import (
	"context"
	"iter"
	"time"
)

// A call is given up this much before its context is, or by a tenth if that is less, so that its outcome can still be told.
const answerMargin = 100 * time.Millisecond

// request begins the message of a call.
func (c *Client) request(name string) *message {
	return newMessage(name).leaveRoomForDeadline().optionalBytes(c.table).optionalBytes(c.snapshot)
}

func (c *Client) read(ctx context.Context, request *message) (fields, error) {
	return c.ask(ctx, request, false)
}

func (c *Client) write(ctx context.Context, request *message) (fields, error) {
	return c.ask(ctx, request, true)
}

func (c *Client) ask(ctx context.Context, request *message, writes bool) (fields, error) {
	timeout, isShortened := c.options.Timeout, false
	if deadline, ok := ctx.Deadline(); ok {
		left := time.Until(deadline)
		left -= min(left/10, answerMargin)
		timeout, isShortened = min(timeout, left), left < timeout
	}
	deadline := time.Now().Add(timeout)
	call, err := c.begin(ctx, request, deadline, writes)
	if err != nil {
		return nil, err
	}
	answer, err := call.await(ctx)
	if err != nil && isShortened && time.Until(deadline) < timeout/10 {
		err = causedBy(err, context.DeadlineExceeded)
	}
	return answer.fields, err
}

func (c *Client) begin(ctx context.Context, request *message, deadline time.Time, writes bool) (call, error) {
	if err := ctx.Err(); err != nil {
		return call{}, givenUp(false, err)
	}
	if request.problem != "" {
		return call{}, invalid(request.problem)
	}
	sidecar, err := c.running(ctx)
	if err != nil {
		return call{}, err
	}
	request.setDeadline(deadline)
	return sidecar.begin(request, writes)
}

// paged returns the items of a call's pages. Each use of the iterator makes the call anew, and an error ends it.
func paged[T any](ctx context.Context, c *Client, request *message, items func(page *fields) iter.Seq[T]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var none T
		call, err := c.begin(ctx, request.clone(), time.Now().Add(c.options.Timeout), false)
		if err != nil {
			yield(none, err)
			return
		}
		defer call.cancel()
		for hasMore := true; hasMore; {
			page, err := call.await(ctx)
			if err != nil {
				yield(none, err)
				return
			}
			if hasMore = page.kind == kindPage; hasMore {
				call.askForNextPage()
			}
			if len(page.fields) == 0 {
				continue
			}
			for item := range items(&page.fields) {
				if !yield(item, nil) {
					return
				}
			}
			if err := ctx.Err(); err != nil && hasMore {
				yield(none, givenUp(false, err))
				return
			}
		}
	}
}
