package main

// The same client over gRPC, written from docs/grpc.md and store.proto alone. It speaks plain HTTP/2, so that no
// library retries a call or interprets its trailers.

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand"
	"net"
	"net/http"
	"strings"
	"time"
)

// gRPC's status codes, and two for a call that got none.
const codeOK, codeAborted, codeUnavailable, notSent, noStatus = "0", "10", "14", "not sent", "none"

const fullPatience = 3 * time.Second // a range with no majority is refused in about two

type status struct {
	code    string
	refused bool
	cursor  string
}

func (c *client) fetch(ctx context.Context, method, addr, path string, header http.Header, body io.Reader) (*http.Response, error) {
	if c.web == nil {
		dialer := net.Dialer{Timeout: 300 * time.Millisecond}
		c.web = &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: c.tls.Clone(), Protocols: &http.Protocols{}}
		c.web.Protocols.SetHTTP2(true)
		c.web.Protocols.SetUnencryptedHTTP2(true)
	}
	scheme := "http://"
	if c.tls != nil {
		scheme = "https://"
	}
	request := must(http.NewRequestWithContext(ctx, method, scheme+addr+path, body))
	request.Header = header
	return c.web.RoundTrip(request)
}

// rpc makes one call, and passes on each message of the answer as it arrives.
func (c *client) rpc(addr, method string, body proto, patience time.Duration, each func(message)) status {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	header := http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}
	if patience >= fullPatience || rand.Intn(2) == 0 { // otherwise the call is cut off with no warning
		header.Set("Grpc-Timeout", fmt.Sprint(patience.Microseconds(), "u"))
	}
	frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	once := io.NopCloser(bytes.NewReader(frame)) // cannot be rewound, so Go cannot send it twice
	response, err := c.fetch(ctx, "POST", addr, "/rightlink.store.v1.Store/"+method, header, once)
	if failed := new(net.OpError); errors.As(err, &failed) && failed.Op == "dial" {
		return status{code: notSent, refused: true}
	} else if err != nil {
		c.web.CloseIdleConnections()
		return status{code: noStatus}
	}
	defer response.Body.Close()
	for {
		var head [5]byte
		if _, err := io.ReadFull(response.Body, head[:]); err != nil {
			break
		}
		b := make([]byte, binary.BigEndian.Uint32(head[1:]))
		if _, err := io.ReadFull(response.Body, b); err != nil {
			return status{code: noStatus}
		}
		each(decode(b))
	}
	for _, h := range []http.Header{response.Trailer, response.Header} {
		if code := h.Get("Grpc-Status"); code != "" {
			cursor := must(base64.RawStdEncoding.DecodeString(strings.TrimRight(h.Get("Rightlink-Cursor-Bin"), "=")))
			return status{code: code, refused: h.Get("Rightlink-Outcome") == refused, cursor: string(cursor)}
		}
	}
	return status{code: noStatus}
}

// unary makes one attempt at what a native request asks, alone or in a batch, and shapes the answer as a native one.
func (c *client) unary(addr string, native message, patience time.Duration, batched bool) (reply message, s status) {
	method, slot, body := "Get", 1, proto{}.str(1, native.str(reqGet))
	switch {
	case native.has(reqLocate):
		return reply, c.rpc(addr, "GetStamp", proto{}.str(1, native.str(reqLocate)), patience, func(m message) {
			c.stamp, c.stamped = max(c.stamp, m.nums[1]), time.Now()
		})
	case native.has(reqPut):
		method, slot, body = "Put", 2, proto(native.str(reqPut))
	case native.has(reqDelete):
		method, slot, body = "Delete", 3, proto{}.str(1, native.str(reqDelete))
	}
	if native.has(reqWriteID) {
		body = body.str(map[string]int{"Put": 3, "Delete": 2}[method], native.str(reqWriteID))
	}
	result, value := message{}, 1
	if batched {
		s = c.rpc(addr, "Batch", proto{}.str(1, string(proto{}.str(slot, string(body)))), patience, func(m message) { result = m.sub(1) })
		if value = 2; s.code == codeOK && result.has(1) {
			s = status{code: fmt.Sprint(result.sub(1).nums[1]), refused: result.sub(1).nums[3] == 1}
		}
	} else {
		s = c.rpc(addr, method, body, patience, func(m message) { result = m })
	}
	if result.has(value) {
		reply = decode(proto{}.str(resValue, string(proto{}.str(1, result.str(value)))))
	}
	return reply, s
}

// persist goes from machine to machine until an attempt succeeds, or three have said that there is no majority.
func (c *client) persist(repeatable bool, attempt func(addr string, patience time.Duration) status) (outcome string, attempts int) {
	outcome = refused
	patience, said, order := c.patience, map[string]bool{}, rand.Perm(len(c.machines))
	for i, deadline := 0, time.Now().Add(4*fullPatience); time.Now().Before(deadline); i++ {
		time.Sleep(time.Duration(min(5*i, 80)) * time.Millisecond)
		addr := c.machines[order[i%len(order)]]
		s := attempt(addr, patience)
		if s.code == notSent {
			continue
		}
		if attempts++; s.code == codeOK {
			return ok, attempts
		} else if s.code == codeAborted && s.refused {
			c.stamped = time.Time{} // A recovery has outdated the stamp, so the next write needs a new one.
			return outcome, attempts
		} else if !s.refused {
			outcome = unknown
		} else if s.code == codeUnavailable && patience == fullPatience {
			said[addr] = true
		}
		if outcome == unknown && !repeatable || len(said) == 3 && outcome == refused {
			break
		}
		patience = min(8*patience, fullPatience)
	}
	return outcome, attempts
}

func (c *client) callGRPC(body proto, repeatable bool) (reply message, outcome string, attempts int) {
	outcome, attempts = c.persist(repeatable, func(addr string, patience time.Duration) (s status) {
		reply, s = c.unary(addr, decode(body), patience, rand.Intn(4) == 0)
		return s
	})
	return reply, outcome, attempts
}

// stream scans up to limit rows, or all for 0, and carries on from the last cursor on another machine if it must.
// A machine may read ahead, so each page counts as read at some time since its call began.
func (w *worker) stream(from, to string, reverse bool, limit int) {
	kind, bound, began, done, calls := "up", &from, w.now(), false, 0
	if reverse {
		kind, bound = "down", &to
	}
	outcome, attempts := w.persist(true, func(addr string, patience time.Duration) status {
		calls++
		start, body := w.now(), proto{}.str(1, from).str(2, to).num(4, uint64(limit))
		if reverse {
			body = body.num(3, 1)
		}
		page := func(m message) {
			words := []string{show(from), show(to), nothing}
			if done = !m.has(2) || limit > 0 && limit <= len(m.strs[1]); m.has(2) {
				words[2], *bound = show(m.str(2)), m.str(2)
			}
			for _, row := range m.strs[1] {
				words = append(words, show(decode([]byte(row)).str(1)), deflate(decode([]byte(row)).str(2)))
			}
			limit = max(0, limit-len(m.strs[1]))
			w.note(kind, start, ok, calls, words...)
		}
		s := w.rpc(addr, "Scan", body, patience, page)
		if s.code == codeOK && !done { // which says that nothing follows
			page(message{})
		} else if s.cursor != "" && s.cursor != *bound && !done { // which says that nothing lies before it
			page(decode(proto{}.str(2, s.cursor)))
		}
		if done {
			s.code = codeOK
		}
		return s
	})
	if outcome != ok {
		w.note(kind, began, outcome, attempts, show(from), show(to), nothing)
	}
}
