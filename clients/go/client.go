package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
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
)

// No other machine would give a different answer than one of these.
var finalCodes = []codes.Code{codes.InvalidArgument, codes.PermissionDenied, codes.Unauthenticated, codes.Aborted, codes.DataLoss}

// A client makes one call at a time, and keeps to one machine until that one fails it.
type client struct {
	cluster   string
	machines  []*grpc.ClientConn
	current   int
	session   uint64
	writes    uint64
	stamp     uint64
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
		if err == nil || slices.Contains(finalCodes, status.Code(err)) || time.Since(began) > callTimeout {
			return err
		}
		c.current = (c.current + 1) % len(c.machines)
		time.Sleep(pause/2 + rand.N(pause/2))
	}
}

// put stores a record. Every attempt carries the same id, so the write takes effect at most once.
func (c *client) put(key, value []byte) error {
	if time.Since(c.stampedAt) > stampLife {
		err := c.retry(func(ctx context.Context, store pb.StoreClient) error {
			reply, err := store.GetStamp(ctx, &pb.GetStampRequest{Key: key})
			c.stamp = reply.GetStamp()
			return err
		})
		if err != nil {
			return fmt.Errorf("nothing was stored: %w", err)
		}
		c.stampedAt = time.Now()
	}
	c.writes++
	id := &pb.WriteId{Session: c.session, Number: c.writes, Stamp: c.stamp, SettledBelow: c.writes}
	allRefused := true
	err := c.retry(func(ctx context.Context, store pb.StoreClient) error {
		var trailer metadata.MD
		_, err := store.Put(ctx, &pb.PutRequest{Key: key, Value: value, Id: id}, grpc.Trailer(&trailer))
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

// scan visits the records from start up to but not including end, in order and each once.
func (c *client) scan(start, end []byte, visit func(key, value []byte)) error {
	// A stream brings only as much as fits well within an attempt, and the next begins at its last cursor.
	rest := &pb.ScanRequest{Start: start, End: end, MaxBytes: 1 << 20}
	for more := true; more; {
		err := c.retry(func(ctx context.Context, store pb.StoreClient) error {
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
