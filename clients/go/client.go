package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "rightlink/storepb"
)

const (
	// A machine that is frozen holds a call for this long.
	attemptTimeout = 3 * time.Second
	callTimeout    = time.Minute
	firstPause     = 10 * time.Millisecond
	longestPause   = time.Second
	stampLife      = time.Minute
	// A write lapses this much before the client gives it up, in case the clocks differ.
	clockMargin = 250 * time.Millisecond

	leastStreamBytes, mostStreamBytes = 8 << 10, 1 << 20
)

// No other machine would give a different answer than one of these.
var finalCodes = []codes.Code{codes.InvalidArgument, codes.PermissionDenied, codes.Unauthenticated, codes.Aborted, codes.DataLoss}

// Only a stolen proxy can have made a write before its first attempt, and its word would confirm a retry.
var errForeseen = errors.New("a proxy has used the write's id, and the records do not show the write")

// A client makes one call at a time, and keeps to one machine until that one fails it.
type client struct {
	cluster   string
	machines  []*grpc.ClientConn
	current   int
	session   uint64
	writes    uint64
	stamp     *pb.GetStampResponse
	stampedAt time.Time
}

func connect(address, tlsDir string) (*client, error) {
	cluster, hosts, found := strings.Cut(address, "@")
	if !found {
		return nil, fmt.Errorf("%q is not an address of the form ID@HOST:PORT,HOST:PORT", address)
	}
	transport, err := loadCredentials(tlsDir)
	if err != nil {
		return nil, err
	}
	if tlsDir != "" {
		transport = renewedCredentials{transport, tlsDir}
	}
	c := &client{cluster: cluster, session: max(1, rand.Uint64())}
	for host := range strings.SplitSeq(hosts, ",") {
		machine, err := grpc.NewClient(strings.TrimSpace(host), grpc.WithTransportCredentials(transport))
		if err != nil {
			return nil, err
		}
		c.machines = append(c.machines, machine)
	}
	c.current = rand.IntN(len(c.machines))
	return c, nil
}

// renewedCredentials reads the files again for each new connection, so that certificates can be replaced without a restart.
type renewedCredentials struct {
	credentials.TransportCredentials
	dir string
}

func (r renewedCredentials) ClientHandshake(ctx context.Context, host string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	current, err := loadCredentials(r.dir)
	if err != nil {
		return nil, nil, err
	}
	return current.ClientHandshake(ctx, host, conn)
}

func (r renewedCredentials) Clone() credentials.TransportCredentials {
	return r
}

func loadCredentials(dir string) (credentials.TransportCredentials, error) {
	if dir == "" {
		return insecure.NewCredentials(), nil
	}
	own, err := tls.LoadX509KeyPair(filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem"))
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("ca.pem in %s holds no certificate", dir)
	}
	return credentials.NewTLS(&tls.Config{Certificates: []tls.Certificate{own}, RootCAs: roots}), nil
}

// host returns the address of the machine that the client is keeping to.
func (c *client) host() string {
	return c.machines[c.current].Target()
}

// retry makes a call at one machine after another, until it succeeds, cannot succeed, or the time is up.
func (c *client) retry(call func(context.Context, pb.StoreClient) error) error {
	named := metadata.AppendToOutgoingContext(context.Background(), "rightlink-cluster-id", c.cluster)
	began := time.Now()
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		ctx, cancel := context.WithTimeout(named, attemptTimeout)
		err := call(ctx, pb.NewStoreClient(c.machines[c.current]))
		cancel()
		if err == nil || err == errForeseen || slices.Contains(finalCodes, status.Code(err)) || time.Since(began) > callTimeout {
			return err
		}
		c.current = (c.current + 1) % len(c.machines)
		time.Sleep(pause/2 + rand.N(pause/2))
	}
}

// fetchStamp reads the cluster's clock, unless the client has a recent stamp.
func (c *client) fetchStamp(ctx context.Context, store pb.StoreClient, key []byte) error {
	if time.Since(c.stampedAt) <= stampLife {
		return nil
	}
	stamp, err := store.GetStamp(ctx, &pb.GetStampRequest{Key: key})
	if err == nil {
		c.stamp, c.stampedAt = stamp, time.Now()
	}
	return err
}

// put stores a record. Every attempt carries the same id, so the write takes effect at most once. Each also carries a
// deadline, so once callTimeout has passed, the write cannot replace a later one.
func (c *client) put(key, value []byte) error {
	lapsesAt := time.Now().Add(callTimeout - clockMargin)
	var id *pb.WriteId
	allRefused := true
	err := c.retry(func(ctx context.Context, store pb.StoreClient) error {
		if err := c.fetchStamp(ctx, store, key); err != nil {
			return err
		}
		if id == nil {
			c.writes++
			id = &pb.WriteId{Session: c.session, Number: c.writes, Stamp: c.stamp.Stamp, SettledBelow: c.writes, Nonce: rand.Uint64()}
		}
		notAfter := max(0, int64(c.stamp.Stamp)+lapsesAt.Sub(c.stampedAt).Milliseconds())
		deadline := &pb.Deadline{NotAfter: uint64(notAfter), Run: c.stamp.Run, IsFirstAttempt: allRefused}
		var trailer metadata.MD
		_, err := store.Put(ctx, &pb.PutRequest{Key: key, Value: value, Id: id, Deadline: deadline}, grpc.Trailer(&trailer))
		if status.Code(err) == codes.DeadlineExceeded {
			c.stampedAt = time.Time{}
		}
		if allRefused && reasonOf(err, trailer) == pb.Failure_ID_USED_BY_PROXY {
			err = errForeseen
		}
		allRefused = allRefused && slices.Contains(trailer.Get("rightlink-outcome"), "refused")
		return err
	})
	if err == nil {
		return nil
	}
	c.stampedAt = time.Time{}
	if allRefused {
		return fmt.Errorf("nothing was stored: %w", err)
	}
	return fmt.Errorf("it may have been stored, or may yet be: %w", err)
}

// reasonOf returns why a call failed. A machine of the release 49cb1986 sends no reason, so its words must tell.
func reasonOf(err error, trailer metadata.MD) pb.Failure_Reason {
	if names := trailer.Get("rightlink-reason"); len(names) > 0 {
		return pb.Failure_Reason(pb.Failure_Reason_value[names[0]])
	}
	if strings.Contains(status.Convert(err).Message(), errForeseen.Error()) {
		return pb.Failure_ID_USED_BY_PROXY
	}
	return pb.Failure_UNSTATED
}

// fitToLink has the next stream bring more if the one that began then was quick, and otherwise less.
func fitToLink(next *pb.ScanRequest, began time.Time) {
	if time.Since(began) < attemptTimeout/3 {
		next.MaxBytes = min(2*next.MaxBytes, mostStreamBytes)
	} else {
		next.MaxBytes = max(next.MaxBytes/2, leastStreamBytes)
	}
}

// scan visits the records from start up to but not including end, in order and each once.
func (c *client) scan(start, end []byte, visit func(key, value []byte)) error {
	// A stream brings only as much as fits well within an attempt, and the next begins at its last cursor.
	rest := &pb.ScanRequest{Start: start, End: end, MaxBytes: leastStreamBytes}
	for more := true; more; {
		err := c.retry(func(ctx context.Context, store pb.StoreClient) error {
			defer fitToLink(rest, time.Now())
			pages, err := store.Scan(ctx, rest)
			if err != nil {
				return err
			}
			for more = false; ; more = true {
				page, err := pages.Recv()
				if err == io.EOF {
					return nil
				} else if err != nil {
					return err
				}
				for _, row := range page.Rows {
					visit(row.Key, row.Value)
				}
				if page.Cursor == nil {
					more = false
					return nil
				}
				rest.Start = page.Cursor
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
