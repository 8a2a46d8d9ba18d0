// Command scanner is an example of a Go program that uses Rightlink over gRPC, and outlasts the death of a machine.
//
//	scanner ID@HOST:PORT,HOST:PORT DEPOT
//
// It stores a scan for each parcel id on its standard input, and then lists the depot. If the cluster has TLS,
// RIGHTLINK_TLS names a directory from `rightlink cert issue`.
package main

//go:generate sh -c "protoc -I ../../proto --plugin=$(go tool -n protoc-gen-go) --plugin=$(go tool -n protoc-gen-go-grpc) --go_out=module=rightlink:. --go-grpc_out=module=rightlink:. rightlink/store.proto"

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"log"
	"math"
	"os"
	"strconv"
	"time"
)

// A key is a depot of 4 bytes, a time of 8, and the parcel's id.
const timeStart, parcelStart = 4, 12

func depotStart(depot uint32) []byte {
	return binary.BigEndian.AppendUint32(nil, depot)
}

func scanKey(depot uint32, micros uint64, parcel string) []byte {
	return append(binary.BigEndian.AppendUint64(depotStart(depot), micros), parcel...)
}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 3 {
		log.Fatal("usage: scanner ID@HOST:PORT,HOST:PORT DEPOT")
	}
	depot, err := strconv.ParseUint(os.Args[2], 10, 32)
	if err != nil {
		log.Fatalf("%q is not a depot's number", os.Args[2])
	}
	if err := run(os.Args[1], uint32(depot)); err != nil {
		log.Fatal(err)
	}
}

func run(address string, depot uint32) error {
	store, err := connect(address, os.Getenv("RIGHTLINK_TLS"))
	if err != nil {
		return err
	}
	parcels := bufio.NewScanner(os.Stdin)
	parcels.Split(bufio.ScanWords)
	for parcels.Scan() {
		key := scanKey(depot, uint64(time.Now().UnixMicro()), parcels.Text())
		if err := store.put(key, []byte("scanned")); err != nil {
			return fmt.Errorf("%q: %w", parcels.Text(), err)
		}
		fmt.Printf("stored %q through %s\n", parcels.Text(), store.host())
	}
	if err := parcels.Err(); err != nil {
		return err
	}
	return store.scan(depotStart(depot), scanKey(depot, math.MaxInt64, ""), func(key, value []byte) {
		if len(key) > parcelStart {
			when := time.UnixMicro(int64(binary.BigEndian.Uint64(key[timeStart:]))).UTC()
			fmt.Printf("%s %q %q\n", when.Format(time.RFC3339Nano), key[parcelStart:], value)
		}
	})
}
