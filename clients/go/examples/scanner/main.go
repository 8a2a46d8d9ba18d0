// Command scanner stores a scan for each parcel id on its standard input, and then lists the depot.
//
//	scanner ID@HOST:PORT,HOST:PORT DEPOT
//
// If the cluster has TLS, RIGHTLINK_TLS names a directory from `rightlink cert issue`.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"rightlink.example/rightlink"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 3 {
		log.Fatal("usage: scanner ID@HOST:PORT,HOST:PORT DEPOT")
	}
	depot, err := strconv.ParseUint(os.Args[2], 10, 32)
	if err != nil {
		log.Fatalf("%q is not a depot's number", os.Args[2])
	}
	if err := run(context.Background(), os.Args[1], uint32(depot)); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, address string, depot uint32) error {
	client, err := rightlink.Connect(ctx, address, rightlink.Options{Timeout: time.Minute, TLS: os.Getenv("RIGHTLINK_TLS")})
	if err != nil {
		return err
	}
	defer client.Close()

	parcels := bufio.NewScanner(os.Stdin)
	parcels.Split(bufio.ScanWords)
	for parcels.Scan() {
		if _, err := client.Put(ctx, rightlink.NewKey(depot, time.Now(), parcels.Text()), []byte("scanned")); err != nil {
			return err
		}
		fmt.Println("stored", parcels.Text())
	}
	for record, err := range client.Scan(ctx, rightlink.Depot(depot), rightlink.ScanOptions{}) {
		if err != nil {
			return err
		}
		if _, when, parcel, isScan := record.Key.Fields(); isScan {
			fmt.Println(when.Format(time.RFC3339Nano), parcel, string(record.Value))
		}
	}
	return parcels.Err()
}
