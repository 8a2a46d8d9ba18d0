// Command driver makes the calls that it reads, and prints how each has ended. tests/clients/test_cases.py describes the lines.
package main

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"rightlink.example/rightlink"
)

var ctx = context.Background()

func main() {
	timeout := must(time.ParseDuration(os.Args[2] + "s"))
	client := must(rightlink.Connect(ctx, os.Args[1], rightlink.Options{Timeout: timeout, TLS: os.Getenv("RIGHTLINK_TLS")}))
	if table := os.Getenv("RIGHTLINK_TABLE"); table != "" {
		client = must(client.Table(ctx, table))
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Fields(lines.Text())
		if found, err := call(client, words[0], must(hex.DecodeString(words[1])), []byte(words[2])); err != nil {
			fmt.Println(endingOf(err), err)
		} else {
			fmt.Println("done", string(found))
		}
	}
}

func call(client *rightlink.Client, name string, key rightlink.Key, value []byte) (found []byte, err error) {
	only := rightlink.Range{Start: key, End: append(slices.Clone(key), 0)}
	switch name {
	case "get":
		if found, err = client.Get(ctx, key); errors.Is(err, rightlink.ErrNotFound) {
			err = nil
		}
	case "scan":
		return valuesOf(client.Scan(ctx, only, rightlink.ScanOptions{}))
	case "consistent_export":
		return valuesOf(client.Export(ctx, rightlink.Selection{Keys: only, Consistent: true}))
	case "put":
		_, err = client.Put(ctx, key, value)
	case "put_if_absent":
		_, err = client.PutIf(ctx, key, value, rightlink.IfAbsent())
	case "delete":
		err = client.Delete(ctx, key)
	case "atomic":
		left := append(slices.Clone(key), "-left"...)
		_, err = client.Atomic(ctx, rightlink.PutStep(key, value), rightlink.CheckStep(left, rightlink.IfAbsent()))
	case "put_many":
		err = client.PutMany(ctx, []rightlink.Record{{Key: key, Value: value}})
		if incomplete := new(rightlink.IncompleteError); errors.As(err, &incomplete) {
			err = incomplete.Failures[0].Err
		}
	default:
		log.Fatalf("%q is no call", name)
	}
	return found, err
}

func valuesOf(records iter.Seq2[rightlink.Record, error]) (values []byte, err error) {
	for record, err := range records {
		if err != nil {
			return nil, err
		}
		values = fmt.Appendf(values, " %s", record.Value)
	}
	return values, nil
}

func endingOf(err error) string {
	switch {
	case errors.As(err, new(*rightlink.UnknownError)):
		return "unknown"
	case errors.Is(err, rightlink.ErrExpired):
		return "expired"
	case errors.Is(err, rightlink.ErrNoSuchTable):
		return "no-table"
	case errors.Is(err, rightlink.ErrInvalid):
		return "invalid"
	case errors.Is(err, rightlink.ErrDenied):
		return "denied"
	case errors.Is(err, rightlink.ErrConditionFailed):
		return "condition"
	case errors.Is(err, rightlink.ErrRolledBack):
		return "rolled-back"
	case errors.As(err, new(*rightlink.RefusedError)):
		return "refused"
	}
	return "other"
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
