package main

// A client written from docs/protocol.md and rightlink.proto alone.

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"
)

// Field numbers of Request and Response, and kinds of Failure.
const (
	reqID, reqGroup, reqWriteID, reqGet, reqScan, reqPut, reqDelete, reqLocate = 1, 2, 3, 4, 5, 6, 7, 9
	reqAnyReplica, resForwards                                                 = 11, 3
	resID, resStamp, resRoute, resValue, resPage, resFailure                   = 1, 2, 5, 8, 9, 12
	invalid, unavailable, busy, overloaded, diskFull, forgotten                = 1, 2, 3, 4, 5, 6
)

// What the caller is told.
const ok, refused, unknown = "ok", "refused", "unknown"

// proto is a protobuf message being written.
type proto []byte

func (p proto) num(field int, v uint64) proto {
	return binary.AppendUvarint(append(p, byte(field<<3)), v)
}

func (p proto) fixed(field int, v uint64) proto {
	return binary.LittleEndian.AppendUint64(append(p, byte(field<<3|1)), v)
}

func (p proto) str(field int, v string) proto {
	return append(binary.AppendUvarint(append(p, byte(field<<3|2)), uint64(len(v))), v...)
}

// message is one that has been read. A malformed one panics, which ends the audit loudly.
type message struct {
	nums map[int]uint64
	strs map[int][]string
}

func decode(b []byte) message {
	m := message{map[int]uint64{}, map[int][]string{}}
	varint := func() uint64 {
		v, n := binary.Uvarint(b)
		if n <= 0 {
			panic("bad varint")
		}
		b = b[n:]
		return v
	}
	for len(b) > 0 {
		tag := varint()
		switch field := int(tag >> 3); tag & 7 {
		case 0:
			m.nums[field] = varint()
		case 1:
			m.nums[field], b = binary.LittleEndian.Uint64(b), b[8:]
		case 2:
			n := varint()
			m.strs[field], b = append(m.strs[field], string(b[:n])), b[n:]
		default:
			b = b[4:]
		}
	}
	return m
}

func (m message) has(field int) bool    { return len(m.strs[field]) > 0 }
func (m message) sub(field int) message { return decode([]byte(m.str(field))) }
func (m message) str(field int) string {
	if !m.has(field) {
		return ""
	}
	return m.strs[field][0]
}

func exchange(c net.Conn, p proto, patience time.Duration) (message, error) {
	c.SetDeadline(time.Now().Add(patience))
	if _, err := c.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(p))), p...)); err != nil {
		return message{}, err
	}
	var size [4]byte
	if _, err := io.ReadFull(c, size[:]); err != nil {
		return message{}, err
	}
	b := make([]byte, binary.BigEndian.Uint32(size[:]))
	if _, err := io.ReadFull(c, b); err != nil {
		return message{}, err
	}
	return decode(b), nil
}

// client has one request under way at a time.
type client struct {
	machines []string
	tls      *tls.Config
	grpc     bool
	web      *http.Transport
	patience time.Duration // for a first attempt; it doubles after each silence
	conns    map[string]net.Conn
	id       uint64
	stamp    uint64
	stamped  time.Time
	route    message  // the last one that any reply taught, so often wrong for the next key
	spread   message  // if set, the next call goes first to a follower on this route
	servedBy []string // of the last success: "leader" or "follower", and the group's replicas
}

func (c *client) connect(addr string) (net.Conn, error) {
	if conn := c.conns[addr]; conn != nil {
		return conn, nil
	}
	conn, err := net.DialTimeout("tcp", addr, 300*time.Millisecond)
	if err != nil {
		return nil, err
	}
	if c.tls != nil {
		config := c.tls.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr)
		config.NextProtos = []string{"rightlink"}
		conn = tls.Client(conn, config)
	}
	hello, err := exchange(conn, proto{}.num(1, 1), 300*time.Millisecond)
	if err != nil || hello.has(4) {
		conn.Close()
		return nil, errors.New("no hello")
	}
	c.conns[addr] = conn
	return conn, nil
}

// call follows part 2 of the protocol. Unless repeatable, it stops at the first "Perhaps".
func (c *client) call(body proto, repeatable bool) (reply message, outcome string, attempts int) {
	if c.grpc {
		return c.callGRPC(body, repeatable)
	}
	outcome = refused
	patience, said := c.patience, map[string]bool{}
	order, spread := rand.Perm(len(c.machines)), c.spread
	c.spread, c.servedBy = message{}, nil
	for i, deadline := 0, time.Now().Add(4*time.Second); time.Now().Before(deadline); i++ {
		c.id++
		addr, request := c.machines[order[i%len(order)]], proto{}.num(reqID, c.id)
		role, named := "leader", message{}
		followers := slices.DeleteFunc(slices.Clone(spread.strs[4]), func(a string) bool { return a == spread.str(3) })
		if i == 0 && len(followers) > 0 {
			role, named, addr = "follower", spread, followers[rand.Intn(len(followers))]
			request = request.num(reqGroup, spread.nums[2]).num(reqAnyReplica, 1)
		} else if i == 0 && c.route.has(3) && rand.Intn(2) == 0 {
			named, addr, request = c.route, c.route.str(3), request.num(reqGroup, c.route.nums[2])
		}
		time.Sleep(time.Duration(min(5*i, 80)) * time.Millisecond)
		conn, err := c.connect(addr)
		if err != nil {
			continue
		}
		attempts++
		if reply, err = exchange(conn, append(request, body...), patience); err != nil {
			conn.Close()
			delete(c.conns, addr)
			outcome, patience = unknown, min(2*patience, 1500*time.Millisecond)
		} else {
			if reply.nums[resID] != c.id {
				panic("a response with the wrong id")
			}
			if stamp, has := reply.nums[resStamp]; has {
				c.stamp, c.stamped = max(c.stamp, stamp), time.Now()
			}
			if reply.has(resRoute) {
				c.route = reply.sub(resRoute)
				role, named = "leader", c.route
			}
			if !reply.has(resFailure) {
				if named.has(4) && (reply.has(resRoute) || reply.nums[resForwards] == 0) {
					c.servedBy = []string{role, strings.Join(named.strs[4], ",")}
				}
				return reply, ok, attempts
			}
			switch reply.sub(resFailure).nums[1] {
			case busy, overloaded:
			case unavailable:
				if said[addr] = true; len(said) == 3 && outcome == refused {
					return
				}
			case invalid, diskFull:
				return
			case forgotten:
				return reply, unknown, attempts
			default:
				outcome = unknown
			}
		}
		if outcome == unknown && !repeatable {
			return
		}
	}
	return
}
