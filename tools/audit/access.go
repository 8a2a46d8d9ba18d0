package main

// Callers who try what their certificates may not allow, and the judge of that. Their lines are
//
//	as      NAME DEED MACHINE   (one attempt)
//	barred  NAME DEED...        (added by whoever set the roles: from START to END none of these may succeed)

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// credentials reads a directory from `rightlink cert issue`. One with only ca.pem is a caller with no certificate.
func credentials(dir string) *tls.Config {
	if dir == "" {
		return nil
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(dir, "ca.pem"))))
	if pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")); err == nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	}
	return config
}

// intrude makes one attempt. "own" deeds stay in the first depot, and the others leave it, a scan by a single key.
// Writes are recorded like any other, so one that is denied must never be read.
func (w *worker) intrude(name string) {
	addr, way := w.client.machines[rand.Intn(len(w.client.machines))], []string{"native", "grpc", "batch"}[rand.Intn(3)]
	deed := []string{"own-get", "get", "own-put", "put", "scan", "metrics"}[rand.Intn(6)]
	key := w.key(1, w.now()/10e6*10e6, "hot")
	if deed == "own-get" || deed == "own-put" {
		key = w.key(0, w.now()/10e6*10e6, "hot")
	}
	w.number++
	value, body := fmt.Sprintf("%d.%d", w.name, w.number), proto{}.str(reqGet, key)
	writes := deed == "put" || deed == "own-put"
	straddle := proto{}.str(1, w.key(0, w.now(), "")).str(2, key[:4]+"\x00").num(4, 1)
	if writes {
		body = proto{}.str(reqPut, string(proto{}.str(1, key).str(2, value)))
	} else if deed == "scan" {
		body = proto{}.str(reqScan, string(straddle))
	}

	start, s := w.now(), status{code: noStatus}
	switch {
	case deed == "metrics":
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if response, err := w.fetch(ctx, "GET", addr, "/metrics", http.Header{}, nil); err == nil {
			response.Body.Close()
			if s.refused = true; response.StatusCode == http.StatusOK {
				s.code = codeOK
			}
		}
	case way == "native":
		if conn, err := w.connect(addr); err != nil {
			s.refused = true
		} else if reply, err := exchange(conn, append(proto{}.num(reqID, w.number), body...), time.Second); err != nil {
			conn.Close()
			delete(w.conns, addr)
		} else if kind := reply.sub(resFailure).nums[1]; reply.has(resFailure) {
			s.refused = kind != 0 && kind != forgotten
		} else {
			s.code = codeOK
		}
	case deed == "scan":
		leaked := false
		if s = w.rpc(addr, "Scan", straddle, time.Second, func(message) { leaked = true }); leaked {
			s.code = codeOK
		}
	default:
		_, s = w.unary(addr, decode(body), time.Second, way == "batch")
	}
	outcome := unknown
	if s.code == codeOK {
		outcome = ok
	} else if s.refused {
		outcome = refused
	}
	w.note("as", start, outcome, 1, name, deed, addr)
	if writes {
		w.note("put", start, outcome, 1, show(key), value)
	}
}

func (j *judge) trespass(e event) {
	barred := slices.ContainsFunc(j.bars, func(b event) bool {
		return b.args[0] == e.args[0] && slices.Contains(b.args[1:], e.args[1]) && b.start <= e.start && e.end <= b.end
	})
	j.counts[fmt.Sprintf("as %s, barred %v: %s", e.args[0], barred, e.outcome)]++
	if barred && e.outcome == ok {
		j.fail("barred but served", e)
	}
}
